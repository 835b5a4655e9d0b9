# Procedures for stores that stranded shards or did nothing

**Found by** independent testers (models) of the stores and of the operator's tools. Each case was rerun on real processes after the fix and passes,
except the full disk, which the case no longer produces.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A power loss during three drains left shards without a leader. | Draining stores were removed after 2 s of silence, and a replica in an entirely new placement polled nobody who knew the voters. | Removal waits until no group needs the store. A replica without a configuration polls every peer. | `TestSimulationOfAPowerLossDuringThreeDrains` |
| After two replacements at new addresses, stores could not find each other. | `--stores` overrode the directory's address. | The other address is dialed too, 200 ms later. | `TestStoresWhoseListedAddressesAreOutdatedFindEachOther` |
| A store that was down for 2 minutes vanished from the status, and its drain did nothing. | Both used the router's list, which has only members. | Both use the directory. | `TestReplacedStoreStaysListedAsDown`, `TestStoreThatWasReplacedCanBeRemoved` |
| A store that was wiped during its drain became active again. | Any empty disk undid a removal. | An empty disk draws an ID, and the removal records that of the disk that it saw. | `TestSimulationOfAStoreThatIsWipedDuringItsDrain` |
| A store with a full disk could not be drained. | Removal waited for it to delete its replicas. | An unhealthy draining store is removed once every group is replicated without it. | `TestStoreWithFullDiskCanBeDrained` |
| One failed link retired a store that went on leading, where no router looked. | The directory's leader judged by its own link. | Most stores must find it silent, and a leader that is no member hands over to any current voter. | `TestOneFailedLinkRetiresNoStore` |
| Hosts kept dialing a removed store. | Its chunk connections waited for two sweeps, up to a minute. | They end within 5 s. | `TestRemovedServerLosesItsPeer` |
| SIGHUP loaded a certificate of another authority, and the next restart could not rejoin. | A reload verified nothing. | The node keeps its certificate. For a store, the status names it and is not fully replicated. | `TestReloadRefusesACertificateOfAnotherAuthority` |

**Cost.** A store that fails during its drain stays listed until its replicas have moved, or until the drain is repeated.
