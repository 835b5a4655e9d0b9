//go:build linux && amd64

package main

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/examples"
)

// The main goroutine stays on the main thread, which alone carries the parent-death signal through
// the exec with which a host enters its mount namespace.
func init() { runtime.LockOSThread() }

func serveIfExample() { examples.ServeIfBootstrap() }

// addNodeCommands adds the commands that run nodes, or work on their files.
func addNodeCommands(root *cobra.Command) {
	addGroup(root, "Clusters", newClusterCommand(), newNodeCommand(), newRestoreCommand(), newDoctorCommand())
	addGroup(root, "Measuring", newDemoCommand(), newBenchCommand(), newVerifyCommand())
	root.AddCommand(newReportExitCommand())
}
