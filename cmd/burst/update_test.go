package main

import (
	"reflect"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
)

func TestEveryConfigFieldHasAnUpdateFlag(t *testing.T) {
	var settings settingFlags
	settings.addTo(&cobra.Command{})
	expected, actual := []string{}, []string{"runtime", "image"}
	for field := range reflect.TypeFor[api.FunctionConfig]().Fields() {
		expected = append(expected, strings.Split(field.Tag.Get("json"), ",")[0])
	}
	settings.flags.VisitAll(func(flag *pflag.Flag) {
		if name, isConfig := getConfigField(flag.Name); isConfig {
			actual = append(actual, name)
		}
	})
	require.ElementsMatch(t, expected, actual)
}
