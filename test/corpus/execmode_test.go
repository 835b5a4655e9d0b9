//go:build thirdparty

package corpus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

func TestEveryProvidedLanguageRunsWithoutASnapshot(t *testing.T) {
	t.Parallel()
	for name, language := range map[string]*suite{"go": golang, "java": java, "dotnet": dotnet, "ruby": ruby} {
		f := language.newFunction(t, "garbage_collection")
		fresh := f.boot()
		f.spec.Mode = barrier.Exec
		executed := f.deploy().restore()
		for _, event := range []string{"0", "1"} {
			require.Equal(t, fresh.call(event), executed.call(event), name)
		}
		fresh.Kill()
		executed.Kill()
	}
}

func TestRubyClientGetsAnEscapedIDWithoutASnapshot(t *testing.T) {
	t.Parallel()
	f := newRubyClientFunction(t)
	f.spec.Mode = barrier.Exec
	result, err := f.deploy().restore().Invoke(t.Context(), runtimeapi.Invocation{ID: "auth0|123", Event: []byte("0"), Timeout: waitTimeout})
	require.NoError(t, err)
	require.Equal(t, `"auth0%7C123"`, string(result.Body))
}
