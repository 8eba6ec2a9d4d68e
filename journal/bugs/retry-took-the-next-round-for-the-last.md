# A retry took a program's next round for its last

A program that reads its day from a mark, and trains a name on top of itself, came to the same call with another value. That counted as an edit, so the
finished day was dropped. Release 0.5.0 refused it. It is refused again if nothing above the call was edited. With an edit, the two still look alike.
[What the program looked at](../what-a-retry-looks-at.md) now tells them apart.
