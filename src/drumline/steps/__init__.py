"""Steps: functions that a program declares, and that run after it, each in a process of its own."""
