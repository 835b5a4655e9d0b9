//go:build linux && amd64

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host"
	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/host/sandbox"
	"github.com/burst-runtime/burst/internal/wire"
)

// diagnosis is the outcome of one check.
type diagnosis struct {
	Check   string `json:"check"`
	Problem string `json:"problem,omitempty"`
	// Optional checks do not affect the exit status.
	Optional bool `json:"optional"`
}

func (d diagnosis) isFailure() bool { return d.Problem != "" && !d.Optional }

func newDoctorCommand() *cobra.Command {
	var slots int
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check this machine and the cluster, and name the fix for each problem",
		RunE: func(command *cobra.Command, _ []string) error {
			if slots < 1 {
				return fmt.Errorf("--slots %d must be at least 1", slots)
			}
			diagnoses := diagnose(command.Context(), slots)
			if err := printOutput(diagnoses, func(w io.Writer) { writeDiagnoses(w, diagnoses) }); err != nil {
				return err
			}
			if slices.ContainsFunc(diagnoses, diagnosis.isFailure) {
				return errors.New("a check failed")
			}
			return nil
		},
	}
	command.Flags().IntVar(&slots, "slots", host.DefaultSlots, "sandboxes that this machine should be able to run")
	return command
}

func diagnose(ctx context.Context, slots int) (diagnoses []diagnosis) {
	add := func(check string, optional bool, err error) {
		result := diagnosis{Check: check, Optional: optional}
		if err != nil {
			result.Problem = err.Error()
		}
		diagnoses = append(diagnoses, result)
	}
	add("this machine can run sandboxes", false, checkSandboxes(ctx))
	add("it can limit their memory", false, cgroup.Check())
	add(fmt.Sprintf("its limits allow %d sandboxes", slots), false, bench.CheckLimits(1, slots, true))
	for _, program := range []string{"python3", "node"} {
		_, err := exec.LookPath(program)
		if err != nil {
			err = fmt.Errorf("install %s, or pass --interpreter to deploy", program)
		}
		add(program+" is available for deploys", true, err)
	}
	add("the cluster serves and can lose a node", os.Getenv("BURST_ENDPOINT") == "", checkCluster(ctx))
	return diagnoses
}

// checkSandboxes executes this program again, so it must precede all output.
func checkSandboxes(ctx context.Context) error {
	if err := sandbox.CheckPrerequisites(); err != nil {
		return err
	}
	if err := imagefs.EnterMountNamespace(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "burst-doctor-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	example := examples.Payment
	if err := example.WritePackage(directory); err != nil {
		return err
	}
	var archive bytes.Buffer
	if err := bundle.Write(ctx, &archive, bundle.Options{Path: directory, Runtime: example.Runtime}); err != nil {
		return err
	}
	// The function never connects to its egress address, but the host must be able to listen on it.
	spec := &wire.BuildSpec{
		Function: example.Name, Env: example.BuildEnvironment(1, 1),
		Config: &wire.FunctionConfig{Runtime: example.Runtime, AllowEgress: []string{"localhost:9"}},
	}
	if err := host.RunTrialBuild(ctx, spec, &archive); err != nil {
		return fmt.Errorf("snapshot and restore a function: %w", err)
	}
	return nil
}

func checkCluster(ctx context.Context) error {
	c, err := connect()
	if err != nil {
		return err
	}
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	if problems := listProblems(status); len(problems) > 0 {
		return errors.New(strings.Join(problems, "\n"))
	}
	return nil
}

func writeDiagnoses(w io.Writer, diagnoses []diagnosis) {
	for _, result := range diagnoses {
		label := "ok"
		if result.isFailure() {
			label = "FAILED"
		} else if result.Problem != "" {
			label = "warning"
		}
		fmt.Fprintf(w, "%s\t%s\n", label, result.Check)
		for line := range strings.Lines(result.Problem) {
			fmt.Fprintf(w, "\t  %s\n", strings.TrimSpace(line))
		}
	}
}
