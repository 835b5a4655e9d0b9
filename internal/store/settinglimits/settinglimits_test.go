package settinglimits_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/host/network"
	"github.com/burst-runtime/burst/internal/store/settinglimits"
	"github.com/burst-runtime/burst/internal/wire"
)

// listHostsEntries returns the lines of a sandbox's /etc/hosts.
func listHostsEntries(t *testing.T, addresses []string) []string {
	allowlist, err := network.ParseAllowlist(addresses)
	require.NoError(t, err)
	root := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(root, "etc"), 0o755))
	require.NoError(t, allowlist.WriteHostsFile(root))
	content, err := os.ReadFile(filepath.Join(root, "etc/hosts"))
	require.NoError(t, err)
	return strings.Split(string(content), "\n")
}

func TestShortenedVersionKeepsTheAddressesOfItsOtherNames(t *testing.T) {
	longName := strings.Repeat("m.", 1000) + "example"
	stored := &wire.Version{Config: &wire.FunctionConfig{Handler: "h" + strings.Repeat("é", 5000), AllowEgress: []string{
		"z.example:443", longName + ":443", longName + ":80", "a.example:443", "p.example:" + strings.Repeat("0", 1000) + "5432",
	}}}
	config := settinglimits.ShortenVersion(stored).Config
	require.True(t, settinglimits.IsOversized(stored.Config))
	spec := api.DeploySpec{FunctionConfig: api.FunctionConfig{Runtime: api.RuntimeProvided, Handler: config.Handler, AllowEgress: config.AllowEgress}}
	require.NoError(t, spec.Normalize())
	require.Equal(t, "p.example:5432", config.AllowEgress[4])

	expected, actual := listHostsEntries(t, stored.Config.AllowEgress), listHostsEntries(t, config.AllowEgress)
	require.Len(t, actual, len(expected))
	for index, line := range expected {
		if !strings.Contains(line, longName) {
			require.Equal(t, line, actual[index])
		}
	}
}
