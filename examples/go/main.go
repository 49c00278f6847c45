// This program plays both ends of a payment: a sender, and a receiver that looks
// at each offer before it accepts. Source ../env.sh first.
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"example.com/relay/client"
)

func main() {
	ctx := context.Background()
	sender := client.New(os.Getenv("SENDER_WALLET"), os.Getenv("SENDER_TOKEN"))
	receiver := client.New(os.Getenv("RECEIVER_WALLET"), os.Getenv("RECEIVER_TOKEN"))
	order := client.Order{
		Key: client.NewKey(), Sender: os.Getenv("SENDER"), Receiver: os.Getenv("RECEIVER"), Amount: 1200, Memo: "invoice 17",
	}

	check(receiver.SetAutoAccept(ctx, order.Receiver, false))
	defer receiver.SetAutoAccept(ctx, order.Receiver, true)
	events, err := receiver.Follow(ctx, client.Now)
	check(err)
	go func() {
		for e, err := events.Next(); err == nil; e, err = events.Next() {
			if offer := e.Payment; offer.State == client.Offered && offer.Memo == "invoice 17" && offer.Amount == 1200 {
				check(receiver.Accept(ctx, offer.ID))
			}
		}
	}()

	quote, err := sender.Quote(ctx, order)
	check(err)
	order.MaxCost = quote.Cost
	_, err = sender.Pay(ctx, order)
	check(err)
	payment, err := sender.Wait(ctx, order.Sender, order.Key)
	check(err)
	if payment.State != client.Paid {
		log.Fatalf("%s: %v", payment.State, payment.Failure)
	}
	fmt.Printf("Paid over %d hops in %s mode, for %d. The receipt has %d bytes.\n",
		len(payment.Hops), payment.Mode, payment.Cost, len(payment.Receipt))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
