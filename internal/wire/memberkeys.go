package wire

import "fmt"

// ListMemberKeys returns a key for each of stores, which changes when the store leaves the members and joins again. It may
// then have none of its earlier chunks. The key of a store that has never left is its name.
func ListMemberKeys(stores []*Store) []string {
	keys := make([]string, len(stores))
	for index, store := range stores {
		keys[index] = store.Name
		if store.RejoinVersion != 0 {
			keys[index] = fmt.Sprintf("%s (member since directory version %d)", store.Name, store.RejoinVersion)
		}
	}
	return keys
}
