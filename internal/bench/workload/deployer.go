package workload

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/examples"
)

// Function is one version of a function, as it is to be deployed.
type Function struct {
	Name    string
	Example examples.Example
	Seed    uint64
	StateMB int
	Timeout time.Duration
	// WarmupEvent is optional.
	WarmupEvent *Event
	NoPreseed   bool
	NoReuse     bool
	// MaxConcurrency is zero for no cap.
	MaxConcurrency int
	// WitnessAddress, if set, is told of every run's start and end.
	WitnessAddress string
}

// Deployer deploys the examples. It is safe for concurrent use.
type Deployer struct {
	client           *client.Client
	packageDirectory string
}

// NewDeployer writes the examples' packages to a temporary directory, which Close removes.
func NewDeployer(client *client.Client) (*Deployer, error) {
	directory, err := os.MkdirTemp("", "burst-examples-")
	if err != nil {
		return nil, err
	}
	deployer := &Deployer{client: client, packageDirectory: directory}
	for _, example := range examples.All {
		if err := example.WritePackage(filepath.Join(directory, example.Name)); err != nil {
			deployer.Close()
			return nil, err
		}
	}
	return deployer, nil
}

// Close removes the packages.
func (d *Deployer) Close() {
	_ = os.RemoveAll(d.packageDirectory)
}

// Deploy returns when the cluster has acknowledged the version.
func (d *Deployer) Deploy(ctx context.Context, function Function) (api.Version, error) {
	spec := api.DeploySpec{
		FunctionConfig: api.FunctionConfig{
			Runtime:        function.Example.Runtime,
			Handler:        function.Example.Handler,
			MemoryMB:       uint32(function.StateMB) + api.DefaultMemoryMB,
			TimeoutMs:      uint32(function.Timeout.Milliseconds()),
			NoPreseed:      function.NoPreseed,
			NoReuse:        function.NoReuse,
			MaxConcurrency: uint32(function.MaxConcurrency),
		},
		Env: map[string]string{"STATE_SEED": strconv.FormatUint(function.Seed, 10), "STATE_MB": strconv.Itoa(function.StateMB)},
	}
	if function.WarmupEvent != nil {
		spec.WarmupEvents = [][]byte{EncodeEvent(*function.WarmupEvent, 0)}
	}
	if function.WitnessAddress != "" {
		spec.AllowEgress = []string{function.WitnessAddress}
		spec.Env["WITNESS_ADDRESS"] = function.WitnessAddress
	}
	version, err := d.client.Deploy(ctx, client.Deployment{
		Function: function.Name, Path: filepath.Join(d.packageDirectory, function.Example.Name), DeploySpec: spec,
	})
	if err != nil {
		return version, fmt.Errorf("deploy %s: %w", function.Name, err)
	}
	return version, nil
}
