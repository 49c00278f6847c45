// Package hubs tests ISO 20022 gateways on real processes: a network, PostgreSQL, and two banks that each have a gateway and the example hub.
// Every connection of a gateway's passes a tap, which keeps what the gateway writes and lets a test act at any step.
package hubs
