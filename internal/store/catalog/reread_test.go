package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestRereadVersionsAreTheReplacedOnesThatTheOriginNames(t *testing.T) {
	m := newMachine()
	for number := range byte(4) {
		m.commitIntent(m.openIntent(m.issueID()).intentID, number+1)
	}
	isReread := func(version *wire.Version) bool { return version.Manifest[0] != 2 }
	require.Equal(t, []byte{3, 1}, listNumbers(listRereadVersions(m.functions.rows[functionName], isReread)))
	require.Empty(t, listRereadVersions(nil, isReread), "a deleted function")
}
