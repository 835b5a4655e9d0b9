// Command witness is a function whose handler requests the URL in WITNESS_URL. With OWN_LOOP set, it links
// aws-lambda-go's invocation loop but runs its own.
package main

import (
	"log"
	"net/http"
	"os"

	"github.com/aws/aws-lambda-go/lambda"
)

func callWitness() error {
	response, err := http.Get(os.Getenv("WITNESS_URL"))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func serveInvocation() error {
	prefix := "http://" + os.Getenv("AWS_LAMBDA_RUNTIME_API") + "/2018-06-01/runtime/invocation/"
	event, err := http.Get(prefix + "next")
	if err != nil {
		return err
	}
	defer event.Body.Close()
	if err := callWitness(); err != nil {
		return err
	}
	response, err := http.Post(prefix+event.Header.Get("Lambda-Runtime-Aws-Request-Id")+"/response", "", nil)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func main() {
	for os.Getenv("OWN_LOOP") != "" {
		if err := serveInvocation(); err != nil {
			log.Fatal(err)
		}
	}
	lambda.Start(callWitness)
}
