# A dead `weakref.proxy` in tracked state raised `ReferenceError`

`isinstance` asks an object for its `__class__`, which a proxy passes on to an object that has gone. The walks now ask for
`type(obj)`, and such a proxy is saved as a proxy that is dead when it is loaded.
