# The fake store kept half an object

**Who found it.** CI, once, in `test_a_job_goes_on_from_s3_under_another_number_and_token`.

**How it showed.** The second cluster called the job's log damaged. The test's output had a broken pipe in the reply to a `PUT`.

**Cause.** The first cluster was killed during that request. The tests' stand-in for S3 stored whatever part of a body had arrived, which S3 never does. We showed that with a request that ends early, and did not repeat the kill.

**Fix.** The stand-in drops such a request. Drumline itself is unchanged.

**Test.** The one above.
