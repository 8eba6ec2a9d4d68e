# A round that a lost task had skipped refused equal warm starts for the rest of the program

A skipped run stayed a suspect for being a later call's own result, even after the name had been trained from nothing.
A finished run that began with no load of the name now clears the suspects. CI found it when two tests met on one cluster in another order.
That was not enough where a task had loaded the name first. So a lost task's run is now a suspect only for the tasks that take its place.
