// This function asks for an event while a goroutine waits for a response.
package main

import (
	"crypto/tls"
	"io"
	"os"
	"sync"

	"github.com/aws/aws-lambda-go/lambda"
)

func main() {
	conn, err := tls.Dial("tcp", os.Getenv("ADDRESS"), nil)
	if err == nil {
		_, err = io.WriteString(conn, "GET /1h HTTP/1.0\r\n\r\n")
	}
	if err != nil {
		panic(err)
	}
	readResponse := sync.OnceValues(func() ([]byte, error) { return io.ReadAll(conn) })
	go readResponse()
	lambda.Start(readResponse)
}
