package main

import (
	"database/sql"
	"encoding/json"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"

	"github.com/aws/aws-lambda-go/lambda"
	"github.com/gin-gonic/gin"
	_ "github.com/jackc/pgx/v5/stdlib"
)

func main() {
	database, err := sql.Open("pgx", os.Getenv("DATABASE_URL"))
	if err != nil {
		log.Fatal(err)
	}
	statement, err := database.Prepare("SELECT price, pg_backend_pid() FROM seats WHERE id = $1")
	if err != nil {
		log.Fatal(err)
	}
	router := gin.Default()
	router.GET("/seats/:id", func(request *gin.Context) {
		var price, backend int
		if err := statement.QueryRow(request.Param("id")).Scan(&price, &backend); err != nil {
			log.Fatal(err)
		}
		request.JSON(http.StatusOK, gin.H{"equal": price, "unique": []any{backend, rand.Float64()}})
	})
	lambda.Start(func() (json.RawMessage, error) {
		response := httptest.NewRecorder()
		router.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/seats/7", nil))
		return response.Body.Bytes(), nil
	})
}
