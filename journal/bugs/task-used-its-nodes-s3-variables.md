# A task wrote to its node's S3 store

**Found by** an independent check of clients and connectors (a model).

**How it showed.** The program's `AWS_*` variables named one store, and the nodes' another. Writes of tasks and gangs were confirmed, and lay in the nodes' store.

**Cause.** Settings were read from the environment of whichever process opened the dataset.

**Fix.** Each call takes along its caller's eight variables, and a worker asks the program for the profile. They are not put in the worker's environment, where they would replace keys that other libraries use. The node's count only if the program names no endpoint, keys or profile.
It costs eight look-ups in the environment for each call, and one request to the program for each dataset that a worker opens on S3.

**Test.** `tests/data/test_s3_service.py`: `test_each_call_has_the_programs_variables_of_that_moment` and `test_a_task_opens_a_dataset_with_the_programs_profile`.
