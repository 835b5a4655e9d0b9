package workload

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/examples"
)

// memoryPerStateMB leaves room for the garbage that building an object heap makes.
const memoryPerStateMB = 3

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
	NoPromote   bool
	// MaxConcurrency is zero for no cap.
	MaxConcurrency int
	// WitnessAddress, if set, is told of every run's start and end.
	WitnessAddress string
}

// NewOracle returns the oracle for the function's state.
func (f Function) NewOracle() *Oracle {
	if f.Example.Shape == nil {
		return NewOracle(f.Seed, f.StateMB)
	}
	return &Oracle{seed: f.Seed, computeChecksum: func(event Event) uint32 { return f.Example.Shape.ComputeChecksum(f.Seed, f.StateMB, event.Key) }}
}

// Deployer deploys the examples. It is safe for concurrent use.
type Deployer struct {
	// Send deploys one package. It is the client's Deploy unless it is replaced before the first use.
	Send func(context.Context, client.Deployment) (api.Version, error)

	packageDirectory string
	// writePackage writes an example's package at its first call.
	writePackage map[string]func() error
}

// NewDeployer creates a temporary directory for the examples' packages, which Close removes.
func NewDeployer(client *client.Client) (*Deployer, error) {
	directory, err := os.MkdirTemp("", "burst-examples-")
	if err != nil {
		return nil, err
	}
	deployer := &Deployer{Send: client.Deploy, packageDirectory: directory, writePackage: map[string]func() error{}}
	for _, example := range examples.All {
		deployer.writePackage[example.Name] = sync.OnceValue(func() error { return example.WritePackage(filepath.Join(directory, example.Name)) })
	}
	return deployer, nil
}

// Close removes the packages.
func (d *Deployer) Close() {
	_ = os.RemoveAll(d.packageDirectory)
}

// Deploy returns when the cluster has acknowledged the version.
func (d *Deployer) Deploy(ctx context.Context, function Function) (api.Version, error) {
	if err := d.writePackage[function.Example.Name](); err != nil {
		return api.Version{}, err
	}
	spec := api.DeploySpec{
		FunctionConfig: api.FunctionConfig{
			Runtime:        function.Example.Runtime,
			Handler:        function.Example.Handler,
			MemoryMB:       memoryPerStateMB*uint32(function.StateMB) + api.DefaultMemoryMB,
			TimeoutMs:      uint32(function.Timeout.Milliseconds()),
			NoPreseed:      function.NoPreseed,
			NoReuse:        function.NoReuse,
			MaxConcurrency: uint32(function.MaxConcurrency),
		},
		NoPromote: function.NoPromote,
		Env:       function.Example.BuildEnvironment(function.Seed, function.StateMB),
	}
	if function.WarmupEvent != nil {
		spec.WarmupEvents = [][]byte{EncodeEvent(*function.WarmupEvent, 0)}
	}
	if function.WitnessAddress != "" {
		spec.AllowEgress = []string{function.WitnessAddress}
		spec.Env["WITNESS_ADDRESS"] = function.WitnessAddress
	}
	version, err := d.Send(ctx, client.Deployment{
		Function: function.Name, Path: filepath.Join(d.packageDirectory, function.Example.Name), DeploySpec: spec,
	})
	if err != nil {
		return version, fmt.Errorf("deploy %s: %w", function.Name, err)
	}
	if version.SnapshotMode == api.SnapshotEarly || version.SnapshotMode == api.SnapshotExec {
		return version, fmt.Errorf("deploy %s: the snapshot mode is %s, expected full: %v", function.Name, version.SnapshotMode, version.Report)
	}
	return version, nil
}
