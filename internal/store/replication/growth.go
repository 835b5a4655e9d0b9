package replication

import (
	"fmt"
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

// A store whose Config.Stores lists only itself starts without any other store's answer. With an old or empty disk it
// would fork a larger cluster, and it cannot tell that case from a cluster that never grew. No member of a larger
// cluster therefore runs with such a list: a sole store admits only listed stores, and any other refuses to start.

// admissionLogTicks is the period of the log message of a store that a sole store has not admitted.
const admissionLogTicks = 250

func listsStore(config Config, name string) bool {
	return slices.ContainsFunc(config.Stores, func(store *wire.Store) bool { return store.Name == name })
}

func listsOnlyItself(config Config) bool {
	return len(config.Stores) == 1 && listsStore(config, config.Endpoint.Name())
}

// checkStoreList returns an error if config lists only this store although directory has others.
func checkStoreList(config Config, directory *wire.StoreDirectory) error {
	name := config.Endpoint.Name()
	if others := formatOtherStores(name, directory.Entries); others != "" && listsOnlyItself(config) {
		return fmt.Errorf("the --stores of %s lists no other store of its cluster, so with an old or empty disk it could start a second cluster; "+
			"keep its data directory, and start it with --stores %[1]s=%s,%s", name, config.Stores[0].Address, others)
	}
	return nil
}

// isAdmissible reports whether this store, as the leader of the directory group, may add or change the entry of p.
func (e *engine) isAdmissible(p *peer) bool {
	return len(e.directory.Entries) > 1 || listsStore(e.config, p.name)
}

// describeUnlistedStores describes the live stores that this one does not admit.
func (e *engine) describeUnlistedStores() (warnings []string) {
	for _, id := range e.listLivePeerIDs() {
		if p := e.peers[id]; !e.isAdmissible(p) && findEntry(e.directory, e.storeID) != nil {
			warnings = append(warnings, describeAdmission(p.describe(), e.config.Endpoint.Name()))
		}
	}
	return warnings
}

// logPendingAdmission repeats a sole store's warning about this store in this store's log.
func (e *engine) logPendingAdmission() {
	if e.tickCount%admissionLogTicks != 0 || len(e.directory.Entries) > 1 {
		return
	}
	soleName := e.directory.Entries[0].Name
	warning := describeAdmission(e.describeSelf(), soleName)
	if slices.Contains(e.getReport(getStoreID(soleName)).GetWarnings(), warning) {
		e.config.Logger.Warn(warning)
	}
}

func describeAdmission(joining *wire.Store, soleName string) string {
	return fmt.Sprintf("%s has not joined, because a sole store admits only the stores in its own --stores. Add %[1]s=%s to the --stores of %s, and restart that store",
		joining.Name, joining.Address, soleName)
}
