package main

import (
	"cmp"
	"encoding"
	"fmt"
	"reflect"
	"strings"

	"example.com/relay/internal/config"
)

func settings(p *page) {
	p.block("# Settings")
	p.block("Each process reads one file of TOML, which `relay check` checks. [Operations](../operations.md#reloading) says which changes need a restart.\n" +
		"A duration is written as `'1.5s'`, or in whole days as `'30d'`. An amount is in its ledger's smallest unit, and a switch is off unless it is set.")
	connector := config.NewConnectorSettings(0)
	connector.MaxHold = config.Duration{} // It has no default.
	p.block("## A node's `node.toml`")
	section(p, "", reflect.ValueOf(config.File{Connector: connector}))
	p.block("## A gateway's `node.toml`")
	p.block("[Its guide](../guides/gateway.md#set-it-up) has an example. `[admin]` and `[log]` are as a node's.")
	section(p, "", reflect.ValueOf(config.GatewayDefaults()), "admin", "log")
	p.block("## `trust.toml`")
	p.block("It has the signers that `relay verify` believes. `[trust]` is as a node's.")
	section(p, "", reflect.ValueOf(config.Verifier{}), "trust")
}

// section lists a struct's settings, and then its tables. Any value that it has is a default.
// A setting's meaning is its tag comment, which is also written into files, and then its tag help, which is not.
func section(p *page, prefix string, v reflect.Value, without ...string) {
	var tables []func()
	rows := 0
	for field, value := range v.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if name == "" || name == "-" || strings.Contains(" "+strings.Join(without, " ")+" ", " "+name+" ") {
			continue
		}
		meaning := strings.TrimSpace(field.Tag.Get("comment") + " " + field.Tag.Get("help"))
		if meaning == "" {
			p.fault("the setting %s%s needs a tag comment or help", prefix, name)
		}
		if inner, heading := tableOf(value); inner.IsValid() {
			tables = append(tables, func() {
				p.block("### `"+heading+"`", prefix+name)
				p.block("%s", meaning)
				section(p, prefix+name+".", inner)
			})
			continue
		}
		if !value.IsZero() {
			meaning += fmt.Sprintf(" The default is %v.", value)
		}
		if rows++; rows == 1 {
			p.table("Setting", "Type", "Meaning")
		}
		p.row(code(name), kind(field.Type), meaning)
	}
	for _, table := range tables {
		table()
	}
}

// tableOf returns the struct that a field holds, if TOML writes that as a table, and the form of its heading.
func tableOf(v reflect.Value) (reflect.Value, string) {
	heading := map[reflect.Kind]string{reflect.Pointer: "[%s]", reflect.Slice: "[[%s]]", reflect.Map: "[%s.LEDGER]"}[v.Kind()]
	if v.Kind() == reflect.Pointer && !v.IsNil() {
		v = v.Elem()
	} else if heading != "" {
		v = reflect.Zero(v.Type().Elem())
	}
	if v.Kind() != reflect.Struct || v.Type().Implements(reflect.TypeFor[encoding.TextMarshaler]()) {
		return reflect.Value{}, ""
	}
	return v, cmp.Or(heading, "[%s]")
}

func kind(t reflect.Type) string {
	named := map[string]string{"Duration": "duration", "PublicKey": "key", "Amount": "amount", "Level": "text", "string": "text", "bool": "switch"}
	switch {
	case named[t.Name()] != "":
		return named[t.Name()]
	case t.Kind() == reflect.Pointer:
		return kind(t.Elem())
	case t.Kind() == reflect.Map:
		return kind(t.Elem()) + ", by name"
	case t.Kind() == reflect.Slice || t.Kind() == reflect.Array:
		return "list"
	}
	return "number"
}
