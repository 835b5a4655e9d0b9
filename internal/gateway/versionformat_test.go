package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestCORSSettingsOutlastAURLThatIsOff(t *testing.T) {
	version := &wire.Version{Config: &wire.FunctionConfig{Runtime: api.RuntimeProvided}}
	update := func(config map[string]any) *wire.FunctionURL {
		var err error
		version, err = updateControls(version, api.UpdateRequest{Config: config})
		require.NoError(t, err)
		return version.Config.Url
	}
	origins := []string{"https://tickets.example"}
	update(map[string]any{"url": api.URLPublic, "cors_origins": origins, "cors_credentials": true})
	require.Nil(t, update(map[string]any{"url": api.URLOff}))
	require.Nil(t, update(map[string]any{"max_concurrency": 3}))
	url := update(map[string]any{"url": api.URLPublic})
	require.Equal(t, []any{true, origins, true}, []any{url.IsPublic, url.CorsOrigins, url.CorsCredentials})
	require.Nil(t, version.Config.DisabledUrl)
}

func TestURLClosesDespiteSettingsThatOnlyAnEarlierReleaseAccepted(t *testing.T) {
	for _, config := range []*wire.FunctionConfig{{Port: 8080, AllowEgress: []string{"db.example:1024-65535"}}, {Schedule: "0 12 * * ? *"}} {
		config.Runtime, config.Url = api.RuntimeProvided, &wire.FunctionURL{IsPublic: true}
		version, err := updateControls(&wire.Version{Config: config}, api.UpdateRequest{Config: map[string]any{"url": api.URLOff}})
		require.NoError(t, err)
		require.Nil(t, version.Config.Url)
		require.Equal(t, []any{config.AllowEgress, config.Schedule}, []any{version.Config.AllowEgress, version.Config.Schedule})

		_, err = updateControls(version, api.UpdateRequest{Config: map[string]any{"schedule": "0 12 * * ? *"}})
		require.ErrorContains(t, err, "EventBridge")
		version, err = updateControls(version, api.UpdateRequest{Config: map[string]any{"schedule": nil}})
		require.NoError(t, err)
		require.Empty(t, version.Config.Schedule)
	}
}
