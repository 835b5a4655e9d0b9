// This program draws in the initializer of a package variable.
package main

import (
	"crypto/rand"

	"github.com/aws/aws-lambda-go/lambda"
)

var id = rand.Text()

func main() { lambda.Start(func() (string, error) { return id, nil }) }
