package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// A trial restore must not contact the hosts of the cluster that the backup came from.
func TestRestoreEndsEveryEpoch(t *testing.T) {
	m := newMachine()
	request := &wire.RegisterRequest{Member: &wire.Member{Name: "host", Role: wire.Role_ROLE_HOST, Address: "host:7400"}}
	m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_Register_{Register: &wire.CatalogCommand_Register{Request: request, CellSize: 1}}})
	require.Len(t, m.listMembers(), 1)

	require.NoError(t, AmendRestored(m.store, m.store, nil))
	require.NoError(t, m.Load(m.store))
	require.Empty(t, m.listMembers())
	require.Len(t, m.nodes.rows["host"].LastMembers, 1)
}

func TestRestoreKeepsTheCORSSettingsOfAClosedURL(t *testing.T) {
	m := newMachine()
	origins := []string{"https://shop.example"}
	url := &wire.FunctionURL{IsPublic: true, CorsOrigins: origins, CorsCredentials: true}
	require.NoError(t, m.commitConfig(m.issueID(), "", 1, &wire.FunctionConfig{Url: url}).err)
	require.NoError(t, AmendRestored(m.store, m.store, urlFilter(false)))
	require.NoError(t, m.Load(m.store))
	config := m.getFunction(functionName).Versions[0].Config
	require.Nil(t, config.Url)
	require.Equal(t, origins, config.DisabledUrl.GetCorsOrigins())
	require.True(t, config.DisabledUrl.CorsCredentials)
	require.False(t, config.DisabledUrl.IsPublic)
}
