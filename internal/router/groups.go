package router

import (
	"fmt"
	"strings"
)

// IsControlGroup reports whether groupID is the catalog or the directory.
func IsControlGroup(groupID uint32) bool {
	return groupID == CatalogGroup || groupID == DirectoryGroup
}

// DescribeGroups names groupIDs in a sentence.
func DescribeGroups(groupIDs []uint32) string {
	var subjects, shards []string
	for _, groupID := range groupIDs {
		switch groupID {
		case CatalogGroup:
			subjects = append(subjects, "the catalog")
		case DirectoryGroup:
			subjects = append(subjects, "the store directory")
		default:
			shards = append(shards, fmt.Sprint(groupID))
		}
	}
	if len(shards) > 0 {
		subjects = append(subjects, "shards "+strings.Join(shards, ", "))
	}
	return strings.Join(subjects, " and ")
}
