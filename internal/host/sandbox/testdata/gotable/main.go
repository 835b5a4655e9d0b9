// Command gotable has a large global array, of which it touches one page.
package main

import (
	"net/http"
	"os"
)

var table [512 << 20]byte

func main() {
	table[os.Getpid()]++
	response, err := http.Get("http://" + os.Getenv("AWS_LAMBDA_RUNTIME_API") + "/2018-06-01/runtime/invocation/next")
	if err == nil {
		response.Body.Close()
	}
	os.Exit(int(table[os.Getppid()]))
}
