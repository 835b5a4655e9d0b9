package bundle

import (
	"context"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCancellationIsNotReportedAsADamagedZipFile(t *testing.T) {
	options := Options{Path: writeZip(t, member{name: "main.py", content: "pass"}, member{name: "addon.so", content: "\x7fELF"}), Runtime: RuntimePython, Handler: "main.handler"}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		p, err := OpenPackage(ctx, options)
		require.NoError(t, err)
		cancel()
		synctest.Wait() // until the zip file is closed
		assert.ErrorIs(t, WriteSource(t.Context(), io.Discard, p.AddTo), context.Canceled)
		_, err = p.NeedsMachineFiles()
		assert.ErrorIs(t, err, context.Canceled)
	})
}
