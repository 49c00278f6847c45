// Package isotest has ISO 20022 messages for tests, and checks others against the standard's schemas.
package isotest

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/relay/internal/gateway/iso"
)

// Outside is the folder that RELAY_ISO20022 names, with the schemas in xsd and Fedwire's samples in fedwire.
// They are not ours to publish. Without them the test is skipped.
func Outside(t testing.TB) string {
	folder := os.Getenv("RELAY_ISO20022")
	if folder == "" {
		t.Skip("set RELAY_ISO20022 to a folder with the standard's schemas in xsd, and Fedwire's samples in fedwire")
	}
	return folder
}

// Validate has every message read, and with RELAY_ISO20022 also has xmllint check it against its schema.
func Validate(t testing.TB, messages ...string) {
	t.Helper()
	scratch, byKind := sync.OnceValue(t.TempDir), map[string][]string{}
	for i, message := range messages {
		kind, _, fault := iso.Read([]byte(message))
		if fault != nil {
			t.Fatalf("%+v in %s", fault, message)
		}
		if os.Getenv("RELAY_ISO20022") != "" {
			path := filepath.Join(scratch(), fmt.Sprint(i))
			if err := os.WriteFile(path, []byte(message), 0o600); err != nil {
				t.Fatal(err)
			}
			byKind[kind] = append(byKind[kind], path)
		}
	}
	for kind, all := range byKind {
		for paths := range slices.Chunk(all, 1000) {
			said, err := exec.Command("xmllint", append([]string{"--nonet", "--noout", "--quiet", "--schema", filepath.Join(Outside(t), "xsd", kind+".xsd")}, paths...)...).CombinedOutput()
			if err != nil {
				path, _, _ := strings.Cut(string(said), ":")
				first, _ := os.ReadFile(path)
				t.Fatalf("xmllint: %v\n%.2000s\n%s", err, said, first)
			}
		}
		t.Logf("xmllint passes %d of %s", len(all), kind)
	}
}

// Body is that of a message, or nil.
func Body(message string) *iso.Element {
	_, body, _ := iso.Read([]byte(message))
	return body
}

// Outcome is a pacs.002's status and reason, as in "RJCT AM05", or an admi.002's cause.
func Outcome(message string) string {
	body := Body(message)
	return strings.TrimSpace(body.Get("TxInfAndSts/TxSts", "Rsn/RjctgPtyRsn") + " " + body.Get("TxInfAndSts/StsRsnInf/Rsn/Cd"))
}

// NewUETR makes one.
func NewUETR() string {
	b := make([]byte, 16)
	rand.Read(b)
	b[6], b[8] = b[6]&0x0f|0x40, b[8]&0x3f|0x80
	return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
}

// Set replaces what the first element of a name has.
func Set(message, name, content string) string {
	at := regexp.MustCompile(`(?s)<` + name + `( [^>]*)?>(.*?)</` + name + `>`).FindStringSubmatchIndex(message)
	return message[:at[4]] + content + message[at[5]:]
}

// The accounts of Transfer.
const (
	Debtor   = "DE89370400440532013000"
	Creditor = "GB82WEST12345698765432"
)

// Transfer is a pacs.008 of 12.50 EUR to the bank BBBBGB2L.
func Transfer(uetr string, at time.Time) string {
	return fmt.Sprintf(`<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M-%.8[1]s</MsgId><CreDtTm>%[2]s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf>
  <PmtId><InstrId>I-1</InstrId><EndToEndId>E-1</EndToEndId><TxId>T-%.8[1]s</TxId><UETR>%[1]s</UETR></PmtId>
  <PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>
  <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt>
  <ChrgBr>SLEV</ChrgBr>
  <Dbtr><Nm>Müller &amp; Söhne &lt;Köln&gt;</Nm><PstlAdr><Ctry>DE</Ctry><AdrLine>Am Hof 1</AdrLine><AdrLine>50667 Köln</AdrLine></PstlAdr></Dbtr>
  <DbtrAcct><Id><IBAN>`+Debtor+`</IBAN></Id></DbtrAcct>
  <DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>
  <CdtrAgt><FinInstnId><BICFI>BBBBGB2LXXX</BICFI></FinInstnId></CdtrAgt>
  <Cdtr><Nm>佐藤 "花子"</Nm><Id><PrvtId><DtAndPlcOfBirth><BirthDt>1980-02-29</BirthDt><CityOfBirth>京都</CityOfBirth><CtryOfBirth>JP</CtryOfBirth></DtAndPlcOfBirth></PrvtId></Id></Cdtr>
  <CdtrAcct><Id><IBAN>`+Creditor+`</IBAN></Id></CdtrAcct>
  <Purp><Cd>GDDS</Cd></Purp>
  <RmtInf><Ustrd> invoice 42 </Ustrd><Strd><RfrdDocAmt><DuePyblAmt Ccy="EUR">12.50</DuePyblAmt></RfrdDocAmt><CdtrRefInf><Ref>RF18539007547034</Ref></CdtrRefInf></Strd></RmtInf>
</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`, uetr, iso.Time(at))
}

func message(kind, body, tx string) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><%[2]s>%[3]s</%[2]s></Document>`, kind, body, tx)
}

func header(at time.Time, more string) string {
	return "<GrpHdr><MsgId>" + rand.Text() + "</MsgId><CreDtTm>" + iso.Time(at) + "</CreDtTm>" + more + "</GrpHdr>"
}

// Return is a pacs.004. The original's TxId may be empty.
func Return(id, uetr, txID, currency, amount string, at time.Time) string {
	if txID != "" {
		txID = "<OrgnlTxId>" + txID + "</OrgnlTxId>"
	}
	return message("pacs.004.001.10", "PmtRtr", header(at, "<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>")+fmt.Sprintf(
		`<TxInf><RtrId>%s</RtrId>%s<OrgnlUETR>%s</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="%s">%s</RtrdIntrBkSttlmAmt>`+
			`<RtrRsnInf><Rsn><Cd>MD06</Cd></Rsn><AddtlInf>sent twice</AddtlInf></RtrRsnInf></TxInf>`, id, txID, uetr, currency, amount))
}

// Enquiry is a pacs.028.
func Enquiry(uetr string) string {
	return message("pacs.028.001.03", "FIToFIPmtStsReq", header(time.Now(), "")+"<TxInf><OrgnlUETR>"+uetr+"</OrgnlUETR></TxInf>")
}

// Answer is a hub's pacs.002.
func Answer(txID, status string) string {
	return message("pacs.002.001.10", "FIToFIPmtStsRpt", header(time.Now(), "")+"<TxInfAndSts><OrgnlTxId>"+txID+"</OrgnlTxId><TxSts>"+status+"</TxSts></TxInfAndSts>")
}

// Recall is a camt.056.
func Recall(uetr string) string {
	const bank = "<Agt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></Agt>"
	return message("camt.056.001.08", "FIToFIPmtCxlReq", "<Assgnmt><Id>C-1</Id><Assgnr>"+bank+"</Assgnr><Assgne>"+bank+"</Assgne><CreDtTm>"+iso.Time(time.Now())+
		"</CreDtTm></Assgnmt><Undrlyg><TxInf><OrgnlUETR>"+uetr+"</OrgnlUETR></TxInf></Undrlyg>")
}

// Intact fails unless all that a transaction says of its parties, banks and purpose is in another.
func Intact(t testing.TB, sent, got *iso.Element) {
	t.Helper()
	text := func(all ...*iso.Element) string { return iso.Document("", iso.New("all", all...)) }
	own := []string{"PmtId", "RtrId", "IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt", "IntrBkSttlmDt", "InstgAgt", "InstdAgt", "OrgnlGrpInf", "OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "OrgnlTxRef"}
	want := text(sent.Without(own...), iso.New("PmtId", sent.At("PmtId").Without("TxId")))
	if has := text(got.Without(own...), iso.New("PmtId", got.At("PmtId").Without("TxId"))); has != want {
		t.Errorf("the far hub has\n%s\nand not\n%s", has, want)
	}
}
