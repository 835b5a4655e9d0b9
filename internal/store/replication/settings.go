package replication

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// GetResultRetention returns the longest Config.ResultRetention of the stores, so that one store's lower value
// deletes nothing. A store that is down counts with the value of its last connection. Every leader of a group with
// several replicas has had one to another store.
func (g *Group) GetResultRetention() time.Duration {
	return time.Duration(g.replica.engine.resultRetention.Load())
}

// listResultRetentions returns the known values of the stores that are not removed, by name.
func (e *engine) listResultRetentions() map[string]time.Duration {
	retentions := map[string]time.Duration{}
	if isExpected(findEntry(e.directory, e.storeID)) {
		retentions[e.config.Endpoint.Name()] = e.config.ResultRetention
	}
	for _, p := range e.peers {
		if p.resultRetention > 0 && isExpected(findEntry(e.directory, p.id)) {
			retentions[p.name] = p.resultRetention
		}
	}
	return retentions
}

func (e *engine) updateResultRetention() {
	longest := e.config.ResultRetention
	for _, retention := range e.listResultRetentions() {
		longest = max(longest, retention)
	}
	e.resultRetention.Store(int64(longest))
}

// listOwnWarnings returns the warnings of this store's report.
func (e *engine) listOwnWarnings() []string {
	return append(e.describeForeignCallers(), e.describeUnlistedStores()...)
}

// listWarnings describes what needs an operator but does not endanger a drain, with the remedy.
func (e *engine) listWarnings() (warnings []string) {
	var values []string
	retentions, isUniform := e.listResultRetentions(), true
	for _, entry := range e.directory.Entries {
		warnings = append(warnings, e.getReport(getStoreID(entry.Name)).GetWarnings()...)
		if retention, isKnown := retentions[entry.Name]; isKnown {
			values = append(values, fmt.Sprintf("%s has %v", entry.Name, retention))
			isUniform = isUniform && int64(retention) == e.resultRetention.Load()
		}
	}
	if !isUniform {
		warnings = append(warnings, "the stores differ in --result-retention, and the longest holds: "+strings.Join(values, ", "))
	}
	slices.Sort(warnings)
	return slices.Compact(warnings)
}

func (e *engine) reportRefusedCertificate(report *wire.StoreReport) {
	if err := e.config.Endpoint.GetCertificateError(); err != nil {
		report.HasRefusedCertificate = true
		report.Problems = append(report.Problems, fmt.Sprintf("%s keeps its previous certificate, and could not rejoin after a restart. "+
			"Install one of the cluster's authority and reload it: %v", e.config.Endpoint.Name(), strings.ToValidUTF8(err.Error(), "?")))
	}
}
