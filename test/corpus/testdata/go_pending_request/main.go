// This function asks for an event while a goroutine waits for a response.
package main

import (
	"cmp"
	"crypto/tls"
	"io"
	"os"
	"sync"

	"github.com/aws/aws-lambda-go/lambda"
)

func main() {
	conn, err := tls.Dial("tcp", os.Getenv("ADDRESS"), nil)
	if err == nil {
		_, err = io.WriteString(conn, "GET /"+cmp.Or(os.Getenv("REPLY_DELAY"), "1h")+" HTTP/1.0\r\n\r\n")
	}
	if err != nil {
		panic(err)
	}
	readResponse := sync.OnceValues(func() (string, error) {
		response, err := io.ReadAll(conn)
		return string(response), err
	})
	go readResponse()
	lambda.Start(readResponse)
}
