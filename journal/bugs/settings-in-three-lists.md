# A resume took an edit of PyTorch's precision

Calls, `map_reduce` and the record of set-up each had a list of settings, and the last had only autocast. They now share one table. Under a release for which it may not be whole, `map_reduce` shares no pieces.
