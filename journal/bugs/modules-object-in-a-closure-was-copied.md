# A module's object in a closure was copied

Only a function's globals were replaced by references to modules' objects, since pickle's quick hook never sees a list or a dict. One in a closure or a container became a second copy.

The first pass already lists every object. If any is in a module's variable, a second pass with `persistent_id` refers to it there. Other functions pay one intersection of sets for each variable.
A mark repeats that test when a variable gets other objects, so an object that joins a module later is found too.
