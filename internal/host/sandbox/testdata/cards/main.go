// Command cards serves the heap example of that name.
package main

import "github.com/burst-runtime/burst/examples/heap"

func main() {
	for _, shape := range heap.Shapes {
		if shape.Name == "cards" {
			shape.Serve()
		}
	}
}
