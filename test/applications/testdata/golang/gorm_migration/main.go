package main

import (
	"log"
	"math/rand"
	"os"
	"time"

	"github.com/aws/aws-lambda-go/lambda"
	"gorm.io/driver/postgres"
	"gorm.io/gorm"
)

type GormOrder struct{ ID, Seat int }

func main() {
	generator := rand.New(rand.NewSource(time.Now().UnixNano()))
	database, err := gorm.Open(postgres.Open(os.Getenv("DATABASE_URL")))
	if err != nil {
		log.Fatal(err)
	}
	if err := database.AutoMigrate(&GormOrder{}); err != nil {
		log.Fatal(err)
	}
	lambda.Start(func() (map[string][]any, error) {
		order := GormOrder{Seat: 7}
		err := database.Create(&order).Error
		return map[string][]any{"equal": {order.Seat}, "unique": {order.ID, generator.Float64()}}, err
	})
}
