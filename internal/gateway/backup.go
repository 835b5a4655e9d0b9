package gateway

import (
	"net/http"

	"github.com/burst-runtime/burst/internal/backup"
)

// startDetector records whether a response's body has begun.
type startDetector struct {
	http.ResponseWriter
	isStarted bool
}

func (d *startDetector) Write(data []byte) (int, error) {
	d.isStarted = true
	return d.ResponseWriter.Write(data)
}

func (g *Gateway) getBackup(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set("Content-Type", "application/octet-stream")
	output := &startDetector{ResponseWriter: w}
	err := backup.Write(r.Context(), g.Endpoint, g.Router, output)
	if err != nil && output.isStarted {
		// The status is sent already, so only a broken response tells the client.
		g.Logger.Error("backup failed", "error", err)
		panic(http.ErrAbortHandler)
	}
	return err
}
