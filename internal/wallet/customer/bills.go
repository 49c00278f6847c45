package customer

// BillPrefix starts the memo of a payment to a bill. Open Payments answers those offers.
const BillPrefix = "open-payments/"
