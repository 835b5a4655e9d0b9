// Command witness is a function whose handler requests the URL in WITNESS_URL.
package main

import (
	"net/http"
	"os"

	"github.com/aws/aws-lambda-go/lambda"
)

func main() {
	lambda.Start(func() error {
		response, err := http.Get(os.Getenv("WITNESS_URL"))
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
}
