# `init_from` an old checkpoint replaced constants

Up to 0.6.0 a checkpoint noted only the floats that set-up gave, so an integer or a text that was never changed looked like state. Such a value is now refused if it differs, until `changed` names it.
