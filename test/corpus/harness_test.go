// Package corpus runs real programs in real sandboxes. Its main test is
// differential: a restored copy must give the outputs of a fresh process.
//
// The tests with the build tag thirdparty need what setup.sh installs.
package corpus

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/machine/cpufeature"
)

// waitTimeout is long because no test here measures speed.
const waitTimeout = 3 * time.Minute

var (
	manager       *sandbox.Manager
	workDirectory string
)

func TestMain(m *testing.M) {
	var err error
	if workDirectory, err = os.MkdirTemp("", "burst-corpus-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(workDirectory)
	installResolver()
	if manager, err = sandbox.NewManager(sandbox.Config{UseCgroups: true, Logger: slog.Default()}); err != nil {
		panic(err)
	}
	defer manager.Close()
	m.Run()
}

// suite is a package of programs, which is bundled once.
type suite struct {
	runtime string
	getRoot func() (string, error)
}

var (
	python = newSuite(bundle.Options{Runtime: bundle.RuntimePython, Handler: "cache.handler"}, copyPaths("testdata/python/."))
	node   = newSuite(bundle.Options{Runtime: bundle.RuntimeNode, Handler: "cache.handler"}, copyPaths("testdata/nodejs/."))
	golang = newSuite(bundle.Options{Runtime: bundle.RuntimeProvided}, func(directory string) error {
		return runCommand("env", "CGO_ENABLED=0", "go", "build", "-ldflags=-s", "-o", filepath.Join(directory, "bootstrap"), "./provided")
	})
)

func newSuite(options bundle.Options, fillPackage func(directory string) error) *suite {
	return &suite{runtime: options.Runtime, getRoot: sync.OnceValues(func() (string, error) {
		var err error
		if options.Path, err = os.MkdirTemp(workDirectory, "package"); err != nil {
			return "", err
		}
		if err := errors.Join(fillPackage(options.Path), writeCertificate(options.Path)); err != nil {
			return "", err
		}
		var stream bytes.Buffer
		if err := bundle.Write(context.Background(), &stream, options); err != nil {
			return "", err
		}
		root := options.Path + "-root"
		return root, bundle.Extract(context.Background(), &stream, root)
	})}
}

// copyPaths copies what links refer to, as pip install --target would.
func copyPaths(paths ...string) func(directory string) error {
	return func(directory string) error {
		return runCommand("cp", append([]string{"--recursive", "--dereference", "--preserve=timestamps", "--target-directory", directory}, paths...)...)
	}
}

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return nil
}

// writeCertificate saves httptest's certificate, which is for example.com.
func writeCertificate(directory string) error {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	write := func(name, blockType string, content []byte) error {
		return os.WriteFile(filepath.Join(directory, name), pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o644)
	}
	return errors.Join(err, write("certificate.pem", "CERTIFICATE", server.Certificate().Raw), write("key.pem", "PRIVATE KEY", key))
}

// function is one handler of a suite, in a snapshot directory of its own.
type function struct {
	t         testing.TB
	directory string
	spec      sandbox.Spec
}

func (s *suite) newFunction(t testing.TB, handler string) *function {
	root, err := s.getRoot()
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, runCommand("cp", "--archive", "--link", root, filepath.Join(directory, "root")))
	f := &function{t: t, directory: directory, spec: sandbox.Spec{
		Function: "corpus", Runtime: s.runtime, Handler: handler, Env: map[string]string{},
		MemoryMB: 1024, CPUFeatures: cpufeature.Detect(), InitTimeout: waitTimeout,
	}}
	// A boot rewrites this file, which must not be shared with other functions.
	require.NoError(t, os.Remove(filepath.Join(directory, "root/etc/hosts")))
	return f
}

// newInlineFunction adds a module named main to the suite's package.
func (s *suite) newInlineFunction(t testing.TB, extension, source string) *function {
	f := s.newFunction(t, "main.handler")
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, "root", bundle.TaskRoot, "main"+extension), []byte(source), 0o644))
	return f
}

// process is a sandbox that is killed when the test ends.
type process struct {
	t testing.TB
	*sandbox.Sandbox
}

func (f *function) adopt(started *sandbox.Sandbox, err error) process {
	require.NoError(f.t, err)
	f.t.Cleanup(started.Kill)
	return process{f.t, started}
}

func (f *function) boot() process { return f.adopt(manager.Boot(f.t.Context(), f.directory, f.spec)) }

// takeSnapshot returns a function that restores a copy. It ignores barriers, as if the deployer had accepted them.
func (f *function) takeSnapshot() (restore func() process) {
	_, err := manager.Snapshot(f.t.Context(), f.directory, f.spec)
	require.NoError(f.t, err)
	return f.openSnapshot()
}

func (f *function) openSnapshot() (restore func() process) {
	image, err := manager.OpenImage(f.directory, os.DirFS(f.directory))
	require.NoError(f.t, err)
	f.t.Cleanup(image.Close)
	return func() process { return f.adopt(image.Restore(f.t.Context())) }
}

func (p process) invoke(event string) runtimeapi.Result {
	p.t.Helper()
	result, err := p.Invoke(p.t.Context(), runtimeapi.Invocation{ID: "id-1", Event: []byte(event), Timeout: waitTimeout})
	require.NoError(p.t, err)
	return result
}

// call returns the body of an invocation that must succeed.
func (p process) call(event string) string {
	p.t.Helper()
	result := p.invoke(event)
	require.Empty(p.t, result.FunctionError, "event %.100s\n%s\n%s", event, result.Body, result.LogTail)
	return string(result.Body)
}

func decodeJSON[T any](t testing.TB, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}
