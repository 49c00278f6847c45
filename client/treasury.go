package client

// TreasurySuffix follows a connector's name in that of its treasury account on a ledger, as in kenya:savanna-treasury.
const TreasurySuffix = "-treasury"
