//go:build linux && amd64

package main

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// addLocalRuntimes gives the cluster this machine's interpreter for each language that has no runtime of its name yet. A
// language that the machine lacks is left out.
func addLocalRuntimes(ctx context.Context, cluster *localcluster.Cluster, languages []string) error {
	c, err := cluster.NewClient()
	if err != nil {
		return err
	}
	defer c.Close()
	runtimes, err := c.ListRuntimes(ctx)
	if err != nil {
		return err
	}
	var additions sync.WaitGroup
	errs := make([]error, len(languages))
	for index, language := range languages {
		if slices.ContainsFunc(runtimes, func(runtime api.Runtime) bool { return runtime.Name == language }) {
			continue
		}
		additions.Go(func() {
			err := c.AddMachineRuntime(ctx, language)
			if _, isAbsent := errors.AsType[*bundle.InvalidError](err); !isAbsent {
				errs[index] = err
			}
		})
	}
	additions.Wait()
	return errors.Join(errs...)
}
