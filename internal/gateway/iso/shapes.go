package iso

// shapes describes what a gateway passes on, as pacs.008.001.08 and pacs.004.001.10 allow it. Each line names a shape.
//
// A list has its elements in order, each as Name:shape. A name that ends in ? may be absent, and one that ends in * may also be
// repeated, up to a number if that follows. + is the same for one that must be there. A list that begins with | is a choice of one.
// A shape that is a number is text of up to so many characters. One that begins with ~ is a pattern, and shape.go has those in lower case.
const shapes = `
Transfer PmtId:PaymentID PmtTpInf?:PaymentType IntrBkSttlmAmt:amount InstdAmt?:amount XchgRate?:rate ChrgBr:Bearer ChrgsInf*:Charge PrvsInstgAgt1?:Agent PrvsInstgAgt1Acct?:Account PrvsInstgAgt2?:Agent PrvsInstgAgt2Acct?:Account PrvsInstgAgt3?:Agent PrvsInstgAgt3Acct?:Account InstgAgt?:Agent IntrmyAgt1?:Agent IntrmyAgt1Acct?:Account IntrmyAgt2?:Agent IntrmyAgt2Acct?:Account IntrmyAgt3?:Agent IntrmyAgt3Acct?:Account UltmtDbtr?:Party InitgPty?:Party Dbtr:Party DbtrAcct:Account DbtrAgt:Agent DbtrAgtAcct?:Account CdtrAgt:Agent CdtrAgtAcct?:Account Cdtr:Party CdtrAcct:Account UltmtCdtr?:Party InstrForCdtrAgt*:Instruction Purp?:Code RgltryRptg*10:Report Tax?:Tax RltdRmtInf*10:Location RmtInf?:Remittance
Return RtrId?:35 OrgnlGrpInf?:Group OrgnlInstrId?:35 OrgnlEndToEndId?:35 OrgnlTxId?:35 OrgnlUETR:UETR RtrdIntrBkSttlmAmt:amount RtrdInstdAmt?:amount XchgRate?:rate CompstnAmt?:amount ChrgBr?:Bearer ChrgsInf*:Charge InstgAgt?:Agent RtrChain?:Chain RtrRsnInf*:Reason

Group OrgnlMsgId:35 OrgnlMsgNmId:35
PaymentID InstrId?:35 EndToEndId:35 TxId?:35 UETR:UETR
PaymentType InstrPrty?:Priority ClrChanl?:Channel SvcLvl*:Code LclInstrm?:Instrument CtgyPurp?:Code
Instrument | Cd:35 Prtry:35
Code | Cd:4 Prtry:35
Typed CdOrPrtry:Code Issr?:35
Charge Amt:amount Agt:Agent
Instruction Cd?:InstructionCode InstrInf?:140
Chain UltmtDbtr?:Link Dbtr:Link DbtrAcct?:Account InitgPty?:Link DbtrAgt?:Agent DbtrAgtAcct?:Account PrvsInstgAgt1?:Agent PrvsInstgAgt2?:Agent PrvsInstgAgt3?:Agent IntrmyAgt1?:Agent IntrmyAgt2?:Agent IntrmyAgt3?:Agent CdtrAgt?:Agent CdtrAgtAcct?:Account Cdtr:Link CdtrAcct?:Account UltmtCdtr?:Link
Link | Pty:Party Agt:Agent
Reason Orgtr?:Party Rsn?:Code AddtlInf*:105

Party Nm?:140 PstlAdr?:Address Id?:PartyID CtryOfRes?:Country CtctDtls?:Contact
Address AdrTp?:AddressType Dept?:70 SubDept?:70 StrtNm?:70 BldgNb?:16 BldgNm?:35 Flr?:70 PstBx?:16 Room?:70 PstCd?:16 TwnNm?:35 TwnLctnNm?:35 DstrctNm?:35 CtrySubDvsn?:35 Ctry?:Country AdrLine*7:70
AddressType | Cd:AddressCode Prtry:OwnAddressType
OwnAddressType Id:Four Issr:35 SchmeNm?:35
PartyID | OrgId:Organisation PrvtId:Person
Organisation AnyBIC?:BIC LEI?:LEI Othr*:OtherID
Person DtAndPlcOfBirth?:Birth Othr*:OtherID
Birth BirthDt:date PrvcOfBirth?:35 CityOfBirth:35 CtryOfBirth:Country
OtherID Id:35 SchmeNm?:Code Issr?:35
Contact NmPrfx?:Title Nm?:140 PhneNb?:Phone MobNb?:Phone FaxNb?:Phone EmailAdr?:2048 EmailPurp?:35 JobTitl?:35 Rspnsblty?:35 Dept?:70 Othr*:OtherContact PrefrdMtd?:ContactMethod
OtherContact ChanlTp:4 Id?:128

Agent FinInstnId:Institution BrnchId?:Branch
Institution BICFI?:BIC ClrSysMmbId?:Member LEI?:LEI Nm?:140 PstlAdr?:Address Othr?:OtherID
Member ClrSysId?:System MmbId:35
System | Cd:5 Prtry:35
Branch Id?:35 LEI?:LEI Nm?:140 PstlAdr?:Address
Account Id:AccountID Tp?:Code Ccy?:Currency Nm?:70 Prxy?:Proxy
AccountID | IBAN:IBAN Othr:OtherAccount
OtherAccount Id:34 SchmeNm?:Code Issr?:35
Proxy Tp?:Code Id:2048

Remittance Ustrd*:140 Strd*:Structured
Structured RfrdDocInf*:Document RfrdDocAmt?:Amounts CdtrRefInf?:Reference Invcr?:Party Invcee?:Party TaxRmt?:TaxRemittance GrnshmtRmt?:Garnishment AddtlRmtInf*3:140
Document Tp?:DocumentType Nb?:35 RltdDt?:date LineDtls*:Line
DocumentType CdOrPrtry:DocumentChoice Issr?:35
DocumentChoice | Cd:DocumentCode Prtry:35
Line Id+:LineID Desc?:2048 Amt?:Amounts
LineID Tp?:Typed Nb?:35 RltdDt?:date
Amounts DuePyblAmt?:amount DscntApldAmt*:TypedAmount CdtNoteAmt?:amount TaxAmt*:TypedAmount AdjstmntAmtAndRsn*:Adjustment RmtdAmt?:amount
TypedAmount Tp?:Code Amt:amount
Adjustment Amt:amount CdtDbtInd?:Side Rsn?:4 AddtlInf?:140
Reference Tp?:ReferenceType Ref?:35
ReferenceType CdOrPrtry:ReferenceChoice Issr?:35
ReferenceChoice | Cd:ReferenceCode Prtry:35
Garnishment Tp:Typed Grnshee?:Party GrnshmtAdmstr?:Party RefNb?:140 Dt?:date RmtdAmt?:amount FmlyMdclInsrncInd?:Flag MplyeeTermntnInd?:Flag
Location RmtId?:35 RmtLctnDtls*:LocationData
LocationData Mtd:LocationMethod ElctrncAdr?:2048 PstlAdr?:NameAndAddress
NameAndAddress Nm:140 Adr:Address

Tax Cdtr?:TaxCreditor Dbtr?:TaxDebtor AdmstnZone?:35 RefNb?:140 Mtd?:35 TtlTaxblBaseAmt?:amount TtlTaxAmt?:amount Dt?:date SeqNb?:Number Rcrd*:TaxRecord
TaxRemittance Cdtr?:TaxCreditor Dbtr?:TaxDebtor UltmtDbtr?:TaxDebtor AdmstnZone?:35 RefNb?:140 Mtd?:35 TtlTaxblBaseAmt?:amount TtlTaxAmt?:amount Dt?:date SeqNb?:Number Rcrd*:TaxRecord
TaxCreditor TaxId?:35 RegnId?:35 TaxTp?:35
TaxDebtor TaxId?:35 RegnId?:35 TaxTp?:35 Authstn?:Authorisation
Authorisation Titl?:35 Nm?:140
TaxRecord Tp?:35 Ctgy?:35 CtgyDtls?:35 DbtrSts?:35 CertId?:35 FrmsCd?:35 Prd?:TaxPeriod TaxAmt?:TaxAmount AddtlInf?:140
TaxPeriod Yr?:date Tp?:PeriodCode FrToDt?:Dates
Dates FrDt:date ToDt:date
TaxAmount Rate?:rate TaxblBaseAmt?:amount TtlAmt?:amount Dtls*:TaxDetail
TaxDetail Prd?:TaxPeriod Amt:amount
Report DbtCdtRptgInd?:ReportSide Authrty?:Authority Dtls*:ReportDetail
Authority Nm?:140 Ctry?:Country
ReportDetail Tp?:35 Dt?:date Ctry?:Country Cd?:10 Amt?:amount Inf*:35

UETR ~[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}
BIC ~[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?
IBAN ~[A-Z]{2}[0-9]{2}[a-zA-Z0-9]{1,30}
LEI ~[A-Z0-9]{18}[0-9]{2}
Country ~[A-Z]{2}
Currency ~[A-Z]{3}
Phone ~\+[0-9]{1,3}-[0-9()+\-]{1,30}
Four ~[a-zA-Z0-9]{4}
Number ~[+-]?[0-9]{1,18}
Flag ~true|false|0|1
Side ~CRDT|DBIT
Bearer ~DEBT|CRED|SHAR|SLEV
Priority ~HIGH|NORM
Channel ~RTGS|RTNS|MPNS|BOOK
InstructionCode ~CHQB|HOLD|PHOB|TELB
AddressCode ~ADDR|PBOX|HOME|BIZZ|MLTO|DLVY
Title ~DOCT|MADM|MISS|MIST|MIKS
ContactMethod ~LETT|MAIL|PHON|FAXX|CELL
DocumentCode ~MSIN|CNFA|DNFA|CINV|CREN|DEBN|HIRI|SBIN|CMCN|SOAC|DISP|BOLD|VCHR|AROI|TSUT|PUOR
ReferenceCode ~RADM|RPIN|FXDR|DISP|PUOR|SCOR
LocationMethod ~FAXI|EDIC|URID|EMAL|POST|SMSM
PeriodCode ~MM0[1-9]|MM1[0-2]|QTR[1-4]|HLF[12]
ReportSide ~CRED|DEBT|BOTH
`
