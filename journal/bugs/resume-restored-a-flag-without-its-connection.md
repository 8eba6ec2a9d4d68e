# A resume restored a flag without its connection

After `if not is_open: db = connect(); is_open = True` in a loop, the checkpoint had the flag and no connection. The resumed loop found `None`, and skipped its work under `if db`. So did 0.5.0.

If the checkpoint left something out, a restore now repeats a set-up whose global is still `None`, and keeps only the connections that it makes.
A checkpoint also lacks what is in `__per_process__`. So a set-up that fills such a variable behind an unlisted flag is repeated too, or the resume is refused if it cannot be.
