# Open finds in the newest refusals

**Found by** two independent checks of those fixes (models). There was no time to mend or test them, so none has an expected failure yet.

| How it shows | Cause |
|---|---|
| A run that was refused on another processor is placed there again | `RunRecord.processor` follows each grant, and should follow the checkpoint (39d72260) |
| A round that is named by its counter gets an earlier round's run, in silence | `matching.py` exempts named rounds, though their names begin again too (3aa390c5) |
| `materialize()` is refused after another program's overwrite | `held_rows.py` takes replaced parts for deleted input (3aa390c5) |
| A retry is refused after its CSV file was mended | `harm.py` counts only listed files as changed input (aaf3d7f7) |
| Printing yesterday's count of rows ends a restart | `early_opens.py` counts any read above an overwrite (68a76379) |
| A long list of temporary paths and labels ends a restarted run | It differs at each start, and is now compared (40598230) |

One more was undone. d7519961 took `mmap.write` for harmless, but a restart begins at position 0 and overwrote earlier records. Such a loop is refused again.
