package gateway

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/buildinput"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/wire"
)

type countingSource struct {
	chunk.Source
	readCount atomic.Int64
}

func (s *countingSource) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	s.readCount.Add(1)
	return s.Source.Get(ctx, hash)
}

func TestSettingsOfAVersionAreReadFromTheOriginOnce(t *testing.T) {
	directory, env := t.TempDir(), map[string]string{"A": "1"}
	require.NoError(t, buildinput.SaveSpec(directory, &wire.BuildSpec{Env: env}))
	snapshot := manifesttest.Build(t, directory)
	source := &countingSource{Source: snapshot.Store}
	d := newDeployer(&Gateway{chunks: source})
	for index := range uint32(3) { // An update of the controls keeps the manifest.
		spec, err := d.ReadSettings(t.Context(), &wire.Version{Manifest: snapshot.Hash[:], Config: &wire.FunctionConfig{MaxConcurrency: index}})
		require.NoError(t, err)
		require.Equal(t, []any{env, index}, []any{spec.Env, spec.MaxConcurrency})
		require.Equal(t, index == 0, source.readCount.Swap(0) > 0)
	}
}
