# `burst drain --undo` advised to erase the disk of a replaced store

An independent tester (a model) of the operator's tools found it in 2 of 2 runs, and at 80ae328 too. The catalog took every store that was not active for a drained one, and advised an empty data directory.
A store that was only replaced rejoins with its disk, which may hold the last copy of some results.

Such a store now gets its own refusal, which advises to keep the directory. `TestDrainThatCannotKeepTheDiskOfAReplacedStoreIsRefused` fails without that.
