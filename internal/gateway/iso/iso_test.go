package iso_test

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/gateway/iso"
	"example.com/relay/lab/testkit/isotest"
	"example.com/relay/lab/testkit/slow"
)

var plain = isotest.Transfer("8a562c67-ca16-48ba-b074-65581be6f011", time.Unix(0, 0))

func TestEverySpellingReadsAsThePlainMessageDoes(t *testing.T) {
	_, document, _ := strings.Cut(plain, "\n")
	prefixed := strings.Replace(regexp.MustCompile(`<(/?)([A-Z])`).ReplaceAllString(document, "<${1}p:$2"), "xmlns=", "xmlns:p=", 1)
	for name, message := range map[string]string{
		"a byte-order mark": "\ufeff" + plain,
		"no declaration":    document,
		"prefixes":          prefixed,
		"an envelope":       `<Envelope xmlns="urn:bank"><AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"><Fr>x</Fr></AppHdr><Body>` + prefixed + `</Body></Envelope>`,
		"CDATA":             strings.Replace(plain, "&amp; Söhne &lt;Köln&gt;", "<![CDATA[& Söhne <Köln>]]>", 1),
		"references":        strings.ReplaceAll(plain, "ö", "&#xF6;"),
		"comments":          strings.Replace(plain, "12.50", "12<!-- euros -->.<?note?>50", 1),
		"Windows' lines":    strings.ReplaceAll(plain, "\n", "\r\n"),
		"other attributes":  strings.Replace(plain, `Ccy="EUR"`, `xmlns:x="urn:x" x:Ccy="USD" Ccy='EUR'`, 1),
	} {
		if kind, body, fault := iso.Read([]byte(message)); fault != nil || kind != "pacs.008.001.08" || !reflect.DeepEqual(body, isotest.Body(plain)) {
			t.Errorf("with %s it is %s, %v, %+v", name, kind, body.Value(), fault)
		}
	}
}

func TestAnAmountIsExactOrRefused(t *testing.T) {
	for text, want := range map[string]int64{
		"12.5": 1250, " 12.50000\n": 1250, "+012": 1200, ".5": 50, "5.": 500, "90071992547409.91": 1<<53 - 1,
		"12.501": 0, "12,50": 0, "1e3": 0, "-1": 0, "0.00": 0, ".": 0, "": 0, "90071992547409.92": 0, "١٢": 0, "1 000": 0,
	} {
		if got, err := iso.Units(text, 2); got != want || (err == nil) != (want != 0) {
			t.Errorf("%q is read as %d, %v", text, got, err)
		}
	}
}

// With RELAY_ISO20022 this holds the shapes to the schemas.
func TestWhatAShapeAllowsIsValidAndSurvivesJSON(t *testing.T) {
	slow.Medium(t)
	random := rand.New(rand.NewPCG(1, 2))
	header := isotest.Body(plain).At("GrpHdr")
	var messages []string
	for range 100 {
		for shape, names := range map[iso.Shape][3]string{
			iso.Transfer: {"pacs.008.001.08", "FIToFICstmrCdtTrf", "CdtTrfTxInf"}, iso.Return: {"pacs.004.001.10", "PmtRtr", "TxInf"},
		} {
			tx := shape.Make(names[2], random)
			text, err := json.Marshal(tx.Value())
			var value any
			if err != nil || json.Unmarshal(text, &value) != nil {
				t.Fatal(err)
			}
			if back, err := shape.Rebuild(shape.FromValue(tx.Name, value)); err != nil || !reflect.DeepEqual(back, tx) {
				t.Fatalf("%s does not come back whole: %v", text, err)
			}
			if message := iso.Document(names[0], iso.New(names[1], header, tx)); len(message) <= iso.MaxSize {
				messages = append(messages, message)
			}
		}
	}
	if isotest.Validate(t, messages...); len(messages) < 150 {
		t.Errorf("only %d were checked", len(messages))
	}
}

func TestEveryOutsideSampleIsRead(t *testing.T) {
	paths, _ := filepath.Glob(isotest.Outside(t) + "/*/*.xml")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if _, _, fault := iso.Read(text); err != nil || fault != nil {
			t.Errorf("%s: %v, %+v", path, err, fault)
		}
	}
	if t.Logf("read %d", len(paths)); paths == nil {
		t.Error("there are none")
	}
}
