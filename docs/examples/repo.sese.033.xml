<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.033.001.13">
  <SctiesFincgInstr>
    <TxId>REPO-1</TxId>
    <TxTpAndAddtlParams><SctiesFincgTxTp>REPU</SctiesFincgTxTp><Pmt>APMT</Pmt></TxTpAndAddtlParams>
    <TradDtls>
      <TradDt><Dt><Dt>2026-12-30</Dt></Dt></TradDt>
      <OpngSttlmDt><Dt>2026-12-31</Dt></OpngSttlmDt>
    </TradDtls>
    <FinInstrmId><ISIN>XS0000000017</ISIN></FinInstrmId>
    <QtyAndAcctDtls>
      <SttlmQty><Qty><FaceAmt>500</FaceAmt></Qty></SttlmQty>
      <SfkpgAcct><Id>1</Id></SfkpgAcct>
    </QtyAndAcctDtls>
    <SctiesFincgDtls>
      <TermntnDt><Dt><Dt>2027-01-01</Dt></Dt></TermntnDt>
      <TermntnTxAmt><Amt Ccy="USD">501.30</Amt></TermntnTxAmt>
    </SctiesFincgDtls>
    <RcvgSttlmPties>
      <Pty1><Id><AnyBIC>M002ZZ22XXX</AnyBIC></Id><SfkpgAcct><Id>1</Id></SfkpgAcct></Pty1>
    </RcvgSttlmPties>
    <OpngSttlmAmt><Amt Ccy="USD">501.25</Amt><CdtDbtInd>CRDT</CdtDbtInd></OpngSttlmAmt>
  </SctiesFincgInstr>
</Document>
