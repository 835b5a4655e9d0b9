package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/internal/bench"
	"github.com/burst-runtime/burst/internal/host"
	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/host/sandbox"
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
		Args:  cobra.NoArgs,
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
	add("this machine can run sandboxes", false, errors.Join(sandbox.CheckPrerequisites(), checkFUSE()))
	add("it can limit their memory", false, cgroup.Check())
	add(fmt.Sprintf("its limits allow %d sandboxes", slots), false, bench.CheckLimits(1, slots))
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

func checkFUSE() error {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("%w: run modprobe fuse, or pass the device to the container", err)
	}
	return device.Close()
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
		verdict := "ok"
		if result.isFailure() {
			verdict = "FAILED"
		} else if result.Problem != "" {
			verdict = "warning"
		}
		fmt.Fprintf(w, "%s\t%s\n", verdict, result.Check)
		for line := range strings.Lines(result.Problem) {
			fmt.Fprintf(w, "\t  %s\n", strings.TrimSpace(line))
		}
	}
}
