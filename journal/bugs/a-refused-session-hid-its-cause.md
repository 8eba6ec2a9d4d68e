# A submitted program that was refused ended with an `AttributeError`

An independent check (a model) changed Drumline's code under a running cluster. The controller refused the next submitted program, as it should, but the program's last error was about `Session.caller`.

That attribute is set when a leader is first greeted. Closing a session took a known job for proof of a greeting, but a submitted program knows its job from the start. Closing now uses the job that it has just tested for.
