package corpus

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	defaultStepCount = 4
	// reuseStepCount applies to the programs named cache.
	reuseStepCount = 1001
)

// acceptedSites has the only barriers that the compared programs may have, by handler.
var acceptedSites = map[string][]string{
	"constant_seeds": {"SplittableRandom", "libruby"}, "descriptors.handler": {"/tmp/state/log"}, "pebble": {"tmp/database"},
	"use_jsonwebtoken.handler": {"use_jsonwebtoken.js:6"},
}

// compareWithFresh gives the events 0, 1, ... to a fresh process and to two
// copies. The second copy would see any state that the first leaked into the image.
func compareWithFresh(t *testing.T, f *function, stepCount int) {
	fresh := f.boot()
	expected := make([]string, stepCount)
	for step := range expected {
		expected[step] = fresh.call(strconv.Itoa(step))
	}
	fresh.Kill()

	f.spec.AcceptedSites = append(f.spec.AcceptedSites, acceptedSites[f.spec.Handler]...)
	info, err := manager.Snapshot(t.Context(), f.directory, f.spec)
	require.NoError(t, err)
	require.Empty(t, info.Barriers)
	restore := f.openSnapshot()
	for copyIndex := range 2 {
		restored := restore()
		for step := range expected {
			require.Equal(t, expected[step], restored.call(strconv.Itoa(step)), "copy %d, step %d", copyIndex, step)
		}
	}
}

func comparePrograms(t *testing.T, s *suite, handlers []string) {
	t.Parallel()
	require.NotEmpty(t, handlers)
	for _, handler := range handlers {
		name := strings.TrimSuffix(handler, ".handler")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stepCount := defaultStepCount
			if name == "cache" {
				stepCount = reuseStepCount
			}
			compareWithFresh(t, s.newFunction(t, handler), stepCount)
		})
	}
}

// listHandlers returns a handler for each file in directory that starts with prefix.
func listHandlers(t *testing.T, directory, prefix string) (handlers []string) {
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, file := range files {
		if name := file.Name(); !file.IsDir() && strings.HasPrefix(name, prefix) {
			handlers = append(handlers, strings.TrimSuffix(name, filepath.Ext(name))+".handler")
		}
	}
	return handlers
}

func TestPythonMatchesFresh(t *testing.T) {
	comparePrograms(t, python, listHandlers(t, "testdata/python", ""))
}

func TestNodeMatchesFresh(t *testing.T) {
	comparePrograms(t, node, listHandlers(t, "testdata/nodejs", ""))
}

func TestGoMatchesFresh(t *testing.T) {
	comparePrograms(t, golang, []string{
		"garbage_collection", "scavenger", "cache", "goroutines", "preemption",
		"descriptors", "subprocesses", "loopback", "zstd", "pebble",
	})
}
