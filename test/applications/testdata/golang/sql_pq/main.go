package main

import (
	"database/sql"
	"log"
	"math/rand/v2"
	"os"

	"github.com/aws/aws-lambda-go/lambda"
	_ "github.com/lib/pq"
)

func main() {
	database, err := sql.Open("postgres", os.Getenv("DATABASE_URL"))
	if err == nil {
		err = database.Ping()
	}
	if err != nil {
		log.Fatal(err)
	}
	lambda.Start(func() (map[string][]any, error) {
		var price, backend int
		err := database.QueryRow("SELECT price, pg_backend_pid() FROM seats WHERE id = $1", 7).Scan(&price, &backend)
		return map[string][]any{"equal": {price}, "unique": {backend, rand.Float64()}}, err
	})
}
