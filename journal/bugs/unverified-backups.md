# A backup that was reported good and was not

## How it showed

Independent testers (models) of the clients, the operator's tools and the durability path found four cases.

| Case | Cause |
| --- | --- |
| Behind nginx with HTTP/1.0 upstream, a killed gateway ended the body early. `burst backup` replaced the last good file and exited with 0. | The client copied until EOF. Only a broken response told it of a failure, and the proxy hid that. |
| After a power loss 1 s after exit status 0, the file had no name. | The directory was not synced after the rename. Key files had the same gap. |
| With one bit flipped in a frame's tag, `burst restore` exited with 0 and left out 32 chunks. | Protobuf skips unknown fields, and only the contents of frames had checksums. |
| A restore that refused an earlier release's store had already upgraded its format. | It opened the database for writing before it looked into it. |

## Fix

- The last frame holds the SHA-256 of the file. One reader, `backupfile`, serves the client and the restore, and reaches EOF only after
  that frame has matched. It refuses a frame that is not exactly one known field, which also protects the files of earlier
  releases, whose chunks and state have checksums of their own.
- `burst backup` and `burst cert` sync the directory.
- A restore looks for a store read-only, and removes what it created if it fails later. Verifying the file in a first pass would have ended
  restores from a pipe, which is how an encrypted backup is read.

## Tests

`TestIncompleteBackupDoesNotReplaceTheFile`, `TestBackupSyncsItsDirectoryAfterTheRename`, `TestEveryTruncationAndFlippedBitIsRefused`,
`TestBackupWithoutChecksumIsAcceptedUnlessAFrameIsDamaged`, `TestRefusedRestoreChangesNoFileOfAStore` and
`TestRefusedRestoreRemovesOnlyItsOwnFiles`. The testers' five cases were rerun and pass.

## Cost

One SHA-256 pass in the gateway, the client and the restore. A file with bytes after its last frame is now refused.
