package main

import (
	"runtime"
	"slices"
)

func newCPUCount() handler {
	atInitialization := runtime.GOMAXPROCS(0)
	return func(int) any {
		runtime.SetDefaultGOMAXPROCS() // This asks the kernel again.
		return slices.Compact([]int{atInitialization, runtime.NumCPU(), runtime.GOMAXPROCS(0)})
	}
}
