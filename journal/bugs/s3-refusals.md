# Deploys that S3 could not serve

**Problem.** With SSE-KMS and no `kms:Decrypt`, S3 answers PUT and HEAD but refuses GET. The start check used HEAD, so a deploy succeeded whose chunks nobody could read.
A disabled key gives 400 `KMS.DisabledException`, which was not on the list of permanent errors, so a deploy retried it without a message.

**Fix.** The start check and every upload read the object's first byte. A whole read would add 1x to the version's S3 reads, and `Content-MD5` already covers the content.
The cost is one GET for each new chunk. Errors are now classed by status: in S3's API reference nearly every 400 is permanent, so the list names the transient ones, beside the AWS SDK's
throttling codes. That reference lists no `KMS.*` code; the transient ones are assumed to be KMS's own names with that prefix. All of this ran only against mocks.
