// Package examples makes the example functions deployable from an installed burst binary, which
// has neither the checkout nor a Go toolchain. The scripts are embedded. The Go handler is
// linked in, and the running executable doubles as its bootstrap.
package examples

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/burst-runtime/burst/examples/payment/authorize"
)

const bootstrapName = "bootstrap"

//go:embed seat-hold/app.py
var seatHoldSource []byte

//go:embed seat-hold-node/index.js
var seatHoldNodeSource []byte

// Example names an example function and the way to deploy it.
type Example struct {
	Name    string
	Runtime string
	Handler string
}

// The examples read the same environment and give the same answer to the same event.
var (
	SeatHold     = Example{Name: "seat-hold", Runtime: "python", Handler: "app.handler"}
	SeatHoldNode = Example{Name: "seat-hold-node", Runtime: "nodejs", Handler: "index.handler"}
	Payment      = Example{Name: "payment", Runtime: "provided"}
	All          = []Example{SeatHold, SeatHoldNode, Payment}
)

// Find returns the example with the given name.
func Find(name string) (Example, error) {
	for _, example := range All {
		if example.Name == name {
			return example, nil
		}
	}
	return Example{}, fmt.Errorf("example %q must be %s, %s or %s", name, SeatHold.Name, SeatHoldNode.Name, Payment.Name)
}

// ServeIfBootstrap serves the payment example, and does not return, if this executable was started
// as a function's bootstrap. A program that calls WritePackage must call it at the start of main.
func ServeIfBootstrap() {
	if filepath.Base(os.Args[0]) == bootstrapName {
		// A main goroutine that the program has locked would add a thread switch to every invocation.
		runtime.UnlockOSThread()
		authorize.Serve()
	}
}

// WritePackage writes the example's deployable package into directory, which it creates.
func (e Example) WritePackage(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	switch e {
	case SeatHold:
		return os.WriteFile(filepath.Join(directory, "app.py"), seatHoldSource, 0o644)
	case SeatHoldNode:
		return os.WriteFile(filepath.Join(directory, "index.js"), seatHoldNodeSource, 0o644)
	}
	executable, err := os.ReadFile("/proc/self/exe")
	if err != nil {
		return fmt.Errorf("package example %s: %w", e.Name, err)
	}
	return os.WriteFile(filepath.Join(directory, bootstrapName), executable, 0o755)
}
