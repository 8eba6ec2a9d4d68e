"""Set-up, the code above the epoch loop, runs again at each start. This checks what it makes."""
