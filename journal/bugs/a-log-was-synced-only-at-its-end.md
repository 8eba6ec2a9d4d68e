# A log was synced only at its end

A power cut lost output that a user had already seen, or left zeros in its place, and nothing marked the log as cut. Readers now sync what they show. Frames that do not open are dropped, and a log without its last frame is shown with a line that says so.

A sync by the writer would have made each print wait behind a checkpoint's sync. The copy to the controller reads the log every second, so it is synced that often anyway.
