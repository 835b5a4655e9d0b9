package wire

import "fmt"

// ListMemberKeys returns a key for each of stores, which changes whenever the chunks that it has or should have may change: when it
// leaves the members and joins again, and with its zone. The key of a store that has never left and has no zone is its name.
func ListMemberKeys(stores []*Store) []string {
	keys := make([]string, len(stores))
	for index, store := range stores {
		keys[index] = store.Name
		if store.RejoinVersion != 0 {
			keys[index] = fmt.Sprintf("%s (member since directory version %d)", store.Name, store.RejoinVersion)
		}
		if store.Zone != "" {
			keys[index] += " in " + store.Zone
		}
	}
	return keys
}
