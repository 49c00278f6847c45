// Package life plays two providers' whole lives at random, on real processes, against a plain model of who owns what.
// It uses only what customers, providers and operators have: the API, the commands, webhooks and a bank's core.
//
// A life is a run of chapters. Each is planned from the seed and the model, played all at once beside a mishap or a restore,
// and then audited. docs/testing.md says how to run it, and journal/a-providers-life.md why it is built so.
package life
