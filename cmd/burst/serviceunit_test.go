package main

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// With any other mode, systemd sends SIGTERM to the sandboxes too, or leaves them running.
func TestServiceUnitSignalsOnlyTheNodeAtAStop(t *testing.T) {
	unit, err := os.ReadFile("../../packaging/burst.service")
	require.NoError(t, err)
	require.Equal(t, []string{"KillMode=mixed"}, regexp.MustCompile(`(?m)^KillMode=.*$`).FindAllString(string(unit), -1))
}
