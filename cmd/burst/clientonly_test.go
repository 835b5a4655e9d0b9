//go:build slow

package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The three platforms cover each operating system and each architecture of the release.
func TestClientCompilesForOtherPlatforms(t *testing.T) {
	for _, platform := range []string{"darwin/arm64", "windows/amd64", "linux/arm64"} {
		t.Run(platform, func(t *testing.T) {
			t.Parallel()
			system, architecture, _ := strings.Cut(platform, "/")
			command := exec.CommandContext(t.Context(), "go", "build", "-o", os.DevNull, ".")
			command.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS="+system, "GOARCH="+architecture)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}
