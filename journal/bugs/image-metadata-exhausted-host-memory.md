# An image's configuration took gigabytes of the building host

Found by an independent tester (a model) of the guards. A configuration blob of 30 MB with a long `history` took 1.8 to 3.2 GB.

**Cause.** The blob had no limit, and was decoded whole. The library also decodes a manifest or index of up to 100 MiB.

**Fix.** A configuration above 4 MiB is refused from its descriptor, which also bounds the bytes read, and only the members that apply are decoded. The transport ends a manifest
or index at 1 MiB, also after a redirect. The two limits differ because a descriptor of 3 bytes decodes to over 100, while buildpacks put long labels in a configuration.
The tester's image now gets 400, and the host's peak goes from 44 to 45 MB.

**Test.** `TestLargeMetadataIsRefusedBeforeItIsDecoded` bounds the allocated bytes.
