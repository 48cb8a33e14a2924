<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.050.001.07">
  <LqdtyCdtTrf>
    <MsgHdr><MsgId>MSG-2001</MsgId></MsgHdr>
    <LqdtyCdtTrf>
      <LqdtyTrfId><EndToEndId>OUT-1</EndToEndId></LqdtyTrfId>
      <Cdtr><FinInstnId><BICFI>M002ZZ22XXX</BICFI></FinInstnId></Cdtr>
      <TrfdAmt><AmtWthCcy Ccy="USD">250.00</AmtWthCcy></TrfdAmt>
      <DbtrAcct><Id><Othr><Id>1</Id></Othr></Id></DbtrAcct>
    </LqdtyCdtTrf>
  </LqdtyCdtTrf>
</Document>
