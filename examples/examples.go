// Package examples makes the example functions deployable from an installed burst binary, which
// has neither the checkout nor a Go toolchain. The scripts are embedded. The Go handlers are
// linked in, and the running executable doubles as their bootstrap.
package examples

import (
	_ "embed"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/burst-runtime/burst/examples/heap"
	"github.com/burst-runtime/burst/examples/payment/authorize"
)

const (
	bootstrapName = "bootstrap"
	shapeVariable = "STATE_SHAPE"
)

//go:embed seat-hold/app.py
var seatHoldSource []byte

//go:embed seat-hold-node/index.js
var seatHoldNodeSource []byte

// Example names an example function and the way to deploy it.
type Example struct {
	Name    string
	Runtime string
	Handler string
	// Shape is nil for the examples whose state is one flat array.
	Shape *heap.Shape
}

// The flat examples read the same environment and give the same answer to the same event.
var (
	SeatHold     = Example{Name: "seat-hold", Runtime: "python", Handler: "app.handler"}
	SeatHoldNode = Example{Name: "seat-hold-node", Runtime: "nodejs", Handler: "index.handler"}
	Payment      = Example{Name: "payment", Runtime: "provided"}
)

// All lists the flat examples and the object heaps.
var All = func() []Example {
	all := []Example{SeatHold, SeatHoldNode, Payment}
	for _, shape := range heap.Shapes {
		all = append(all, Example{Name: shape.Name, Runtime: shape.Runtime, Handler: shape.Name + ".handler", Shape: &shape})
	}
	return all
}()

// Find returns the example with the given name.
func Find(name string) (Example, error) {
	var names []string
	for _, example := range All {
		if example.Name == name {
			return example, nil
		}
		names = append(names, example.Name)
	}
	return Example{}, fmt.Errorf("example %q must be one of %s", name, strings.Join(names, ", "))
}

// BuildEnvironment returns the variables that give the example stateMB of state from seed.
func (e Example) BuildEnvironment(seed uint64, stateMB int) map[string]string {
	environment := map[string]string{"STATE_SEED": strconv.FormatUint(seed, 10), "STATE_MB": strconv.Itoa(stateMB)}
	if e.Shape != nil {
		environment[shapeVariable], environment["RECORD_COUNT"] = e.Name, strconv.Itoa(e.Shape.CountRecords(stateMB))
	}
	return environment
}

// ServeIfBootstrap serves a Go example, and does not return, if this executable was started
// as a function's bootstrap. A program that calls WritePackage must call it at the start of main.
func ServeIfBootstrap() {
	if filepath.Base(os.Args[0]) != bootstrapName {
		return
	}
	// A main goroutine that the program has locked would add a thread switch to every invocation.
	runtime.UnlockOSThread()
	if example, err := Find(os.Getenv(shapeVariable)); err == nil {
		example.Shape.Serve()
	}
	authorize.Serve()
}

// WritePackage writes the example's deployable package into directory, which it creates.
func (e Example) WritePackage(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	switch {
	case e == SeatHold:
		return os.WriteFile(filepath.Join(directory, "app.py"), seatHoldSource, 0o644)
	case e == SeatHoldNode:
		return os.WriteFile(filepath.Join(directory, "index.js"), seatHoldNodeSource, 0o644)
	case e.Runtime != Payment.Runtime:
		scripts, err := fs.Sub(heap.Scripts, e.Runtime)
		if err != nil {
			return err
		}
		return os.CopyFS(directory, scripts)
	}
	executable, err := os.ReadFile("/proc/self/exe")
	if err != nil {
		return fmt.Errorf("package example %s: %w", e.Name, err)
	}
	return os.WriteFile(filepath.Join(directory, bootstrapName), executable, 0o755)
}
