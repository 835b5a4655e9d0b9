// Command payment is an example function for the provided runtime:
//
//	CGO_ENABLED=0 go build -o /tmp/payment/bootstrap ./examples/payment
//	burst deploy payment /tmp/payment --runtime provided
package main

import "github.com/burst-runtime/burst/examples/payment/authorize"

func main() {
	authorize.Serve()
}
