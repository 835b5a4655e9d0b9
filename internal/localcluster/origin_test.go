package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpChecksTheOriginOfNodeFlagsBeforeItStartsANode(t *testing.T) {
	for _, flags := range [][]string{{"--origin", "wrong"}, {"--trust-disk", "--origin=wrong", "--slots", "4"}} {
		_, err := Up(t.Context(), Options{Directory: t.TempDir(), Binary: "/bin/false", Hosts: 1, NodeFlags: flags})
		require.ErrorContains(t, err, "origin URL must have the form", "%q", flags)
	}
}
