package main

import "cmp"

// A message has what the hub reads of a Document.
type message struct {
	Transfer *struct {
		TxID     string   `xml:"PmtId>TxId"`
		UETR     string   `xml:"PmtId>UETR"`
		Amount   string   `xml:"IntrBkSttlmAmt"`
		From     string   `xml:"Dbtr>Nm"`
		Creditor account  `xml:"CdtrAcct"`
		Memo     []string `xml:"RmtInf>Ustrd"`
	} `xml:"FIToFICstmrCdtTrf>CdtTrfTxInf"`
	Return *struct {
		ID     string  `xml:"RtrId"`
		UETR   string  `xml:"OrgnlUETR"`
		Amount string  `xml:"RtrdIntrBkSttlmAmt"`
		Debtor account `xml:"OrgnlTxRef>DbtrAcct"`
	} `xml:"PmtRtr>TxInf"`
	Status *struct {
		MessageID string `xml:"OrgnlGrpInf>OrgnlMsgId"`
		UETR      string `xml:"OrgnlUETR"`
		Status    string `xml:"TxSts"`
		Reason    string `xml:"StsRsnInf>Rsn>Cd"`
	} `xml:"FIToFIPmtStsRpt>TxInfAndSts"`
	Entry *struct {
		Amount   string  `xml:"Amt"`
		Side     string  `xml:"CdtDbtInd"`
		Ref      string  `xml:"AcctSvcrRef"`
		UETR     string  `xml:"NtryDtls>TxDtls>Refs>UETR"`
		TxID     string  `xml:"NtryDtls>TxDtls>Refs>TxId"`
		Debtor   account `xml:"NtryDtls>TxDtls>RltdPties>DbtrAcct"`
		Creditor account `xml:"NtryDtls>TxDtls>RltdPties>CdtrAcct"`
	} `xml:"BkToCstmrDbtCdtNtfctn>Ntfctn>Ntry"`
}

type account struct {
	IBAN  string `xml:"Id>IBAN"`
	Other string `xml:"Id>Othr>Id"`
}

func (a account) name() string { return cmp.Or(a.IBAN, a.Other) }

const transfer = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>%[1]s</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf>
  <PmtId><EndToEndId>%[1]s</EndToEndId><UETR>%[3]s</UETR></PmtId>
  <IntrBkSttlmAmt Ccy="%s">%s</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
  <Dbtr><Nm>%s</Nm></Dbtr><DbtrAcct><Id>%s</Id></DbtrAcct><DbtrAgt><FinInstnId><BICFI>%s</BICFI></FinInstnId></DbtrAgt>
  <CdtrAgt><FinInstnId><BICFI>%s</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>%s</Nm></Cdtr><CdtrAcct><Id>%s</Id></CdtrAcct>
  <RmtInf><Ustrd>%s</Ustrd></RmtInf>
</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`

const statusRequest = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.028.001.03"><FIToFIPmtStsReq>
<GrpHdr><MsgId>%s</MsgId><CreDtTm>%s</CreDtTm></GrpHdr>
<TxInf><OrgnlGrpInf><OrgnlMsgId>%s</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf><OrgnlUETR>%s</OrgnlUETR></TxInf>
</FIToFIPmtStsReq></Document>`

const statusReport = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt>
<GrpHdr><MsgId>%s</MsgId><CreDtTm>%s</CreDtTm></GrpHdr>
<TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>%s</OrgnlMsgId><OrgnlMsgNmId>%s</OrgnlMsgNmId></OrgnlGrpInf><TxSts>%s</TxInfAndSts>
</FIToFIPmtStsRpt></Document>`
