package e2e

import (
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	images "github.com/burst-runtime/burst/internal/ociimage/ociimagetest"
)

// TestLoadOfAnImageAndAZip produces figures of journal/runtimes-in-the-cluster.md. Both functions have Debian's interpreter.
func TestLoadOfAnImageAndAZip(t *testing.T) {
	cluster := startScaledCluster(t)
	source := formatStateSource(1)
	zip, image := newZipDeployment(t, "zip", "", map[string]string{"app.py": source}, nil), client.Deployment{Function: "image"}
	zip.Interpreter = "/usr/bin/python3"
	image.Image = images.WriteLayout(t, images.NewImage(t, v1.Config{WorkingDir: "/function"}, newDebianPythonLayer(t), images.NewLayer(t, images.NewFile("function/app.py", source, 0o644))))
	for range 3 {
		for _, deployment := range []client.Deployment{zip, image} {
			deployment.Runtime, deployment.Handler, deployment.NoReuse = api.RuntimePython, "app.handler", true
			require.NoError(t, cluster.DropCaches(t.Context()))
			cluster.deploy(t, deployment)
			cluster.logSurge(t, deployment.Function, "first surge")
			cluster.logSurge(t, deployment.Function, "second surge")
			require.NoError(t, cluster.client.DeleteFunction(t.Context(), deployment.Function))
		}
	}
}

func (c *testCluster) logSurge(t *testing.T, function, label string) {
	latencies, overheads, opening := make([]time.Duration, stepTime/startInterval), make([]time.Duration, stepTime/startInterval), time.Now()
	runConcurrently(len(latencies), len(latencies), func(index int) {
		time.Sleep(time.Until(opening.Add(time.Duration(index) * startInterval)))
		sentAt := time.Now()
		if result, err := c.client.Invoke(t.Context(), client.Request{Function: function, Event: []byte("{}")}); assert.NoError(t, err) {
			assert.Empty(t, result.FunctionError)
			latencies[index], overheads[index] = result.StartLatency, time.Since(sentAt)-holdTime
		}
	})
	t.Logf("%s, %s: start latency %s; overhead %s", function, label, formatPercentiles(latencies), formatPercentiles(overheads))
}
