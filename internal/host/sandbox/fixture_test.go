package sandbox

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

const testTimeout = 2 * time.Minute

var (
	scratchDirectory string
	sharedManager    *Manager
)

func TestMain(m *testing.M) {
	os.Exit(runTests(m))
}

func runTests(m *testing.M) int {
	var err error
	if scratchDirectory, err = os.MkdirTemp("", "sandbox-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(scratchDirectory)
	if sharedManager, err = NewManager(Config{UseCgroups: os.Getenv(childSnapshotVariable) == ""}); err != nil {
		panic(err)
	}
	defer sharedManager.Close()
	return m.Run()
}

// runtimeFixture is a root file system that is extracted once for all tests.
type runtimeFixture struct {
	spec    Spec
	getRoot func() (string, error)
}

var (
	python = newRuntimeFixture(bundle.RuntimePython, "app.handler", func() (string, error) { return "testdata/python", nil })
	node   = newRuntimeFixture(bundle.RuntimeNode, "index.handler", func() (string, error) { return "testdata/node", nil })
	golang = newRuntimeFixture(bundle.RuntimeProvided, "", func() (string, error) { return buildGoFunction("gofunction") })
)

func buildGoFunction(name string) (string, error) {
	directory := filepath.Join(scratchDirectory, name)
	command := exec.Command("go", "build", "-ldflags=-s -w", "-o", filepath.Join(directory, "bootstrap"), "./testdata/"+name)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return directory, nil
}

func newRuntimeFixture(runtime, handler string, getPackage func() (string, error)) runtimeFixture {
	return runtimeFixture{Spec{Function: "test", Runtime: runtime, Handler: handler, MemoryMB: 1024}, sync.OnceValues(func() (string, error) {
		path, err := getPackage()
		if err != nil {
			return "", err
		}
		var archive bytes.Buffer
		if err := bundle.Write(context.Background(), &archive, bundle.Options{Path: path, Runtime: runtime, Handler: handler}); err != nil {
			return "", err
		}
		root := filepath.Join(scratchDirectory, runtime+"-"+filepath.Base(path))
		return root, bundle.Extract(context.Background(), &archive, root)
	})}
}

// withInit returns the fixture with code that runs during initialization.
func (f runtimeFixture) withInit(code string) runtimeFixture {
	f.spec.Env = map[string]string{"INIT": code}
	return f
}

// newDirectory returns a snapshot directory whose root consists of hard links
// to the fixture's.
func (f runtimeFixture) newDirectory(t testing.TB) string {
	root, err := f.getRoot()
	require.NoError(t, err)
	directory := t.TempDir()
	output, err := exec.Command("cp", "-al", root, filepath.Join(directory, bundle.RootDirectory)).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory
}

func (f runtimeFixture) snapshot(t testing.TB) string {
	directory := f.newDirectory(t)
	_, err := sharedManager.Snapshot(t.Context(), directory, f.spec)
	require.NoError(t, err)
	return directory
}

func (f runtimeFixture) openImage(t testing.TB) *Image {
	return openImage(t, sharedManager, f.snapshot(t))
}

func openImage(t testing.TB, manager *Manager, directory string) *Image {
	image, err := manager.OpenImage(directory, os.DirFS(directory))
	require.NoError(t, err)
	t.Cleanup(image.Close)
	return image
}

func restore(t testing.TB, image *Image) *Sandbox {
	s, err := image.Restore(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { s.Kill(); <-s.Done() })
	return s
}

func tryInvoke(ctx context.Context, s *Sandbox, event string) (runtimeapi.Result, error) {
	encoded, _ := json.Marshal(event)
	return s.Invoke(ctx, runtimeapi.Invocation{ID: "id", Event: encoded, Timeout: testTimeout})
}

// invoke returns the decoded result of a successful invocation.
func invoke[T any](t testing.TB, s *Sandbox, event string) (decoded T) {
	t.Helper()
	result, err := tryInvoke(t.Context(), s, event)
	require.NoError(t, err)
	require.Empty(t, result.FunctionError, "%s\n%s", result.Body, result.LogTail)
	require.NoError(t, json.Unmarshal(result.Body, &decoded), "%s", result.Body)
	return decoded
}

func (f runtimeFixture) boot(t testing.TB) *Sandbox {
	s, err := sharedManager.Boot(t.Context(), f.newDirectory(t), f.spec)
	require.NoError(t, err)
	t.Cleanup(func() { s.Kill(); <-s.Done() })
	return s
}

func newManager(t testing.TB, config Config) *Manager {
	manager, err := NewManager(config)
	require.NoError(t, err)
	t.Cleanup(manager.Close)
	return manager
}
