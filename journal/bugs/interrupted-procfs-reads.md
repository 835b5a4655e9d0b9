# Reads of /proc did not repeat after EINTR

Found by a model that read the code; it was not seen in a run. `procfile` repeated an interrupted write, but returned an interrupted
open or read as an error, which several callers take for a thread that is gone. Both are now repeated.
`TestInterruptedReadIsRepeated` injects the error.
