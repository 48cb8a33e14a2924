<?xml version="1.0" encoding="UTF-8"?>
<!-- Member 1's account 1 delivers 500 of a bond to member 2's account 1, against USD 497.50. -->
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.002.11">
  <SctiesSttlmTxInstr>
    <TxId>ISO-1</TxId>
    <SttlmTpAndAddtlParams>
      <SctiesMvmntTp>DELI</SctiesMvmntTp>
      <Pmt>APMT</Pmt>
    </SttlmTpAndAddtlParams>
    <TradDtls>
      <TradDt><Dt><Dt>2026-12-30</Dt></Dt></TradDt>
      <SttlmDt><Dt><Dt>2027-01-04</Dt></Dt></SttlmDt>
    </TradDtls>
    <FinInstrmId><ISIN>XS0000000017</ISIN></FinInstrmId>
    <QtyAndAcctDtls>
      <SttlmQty><Qty><Unit>500</Unit></Qty></SttlmQty>
      <SfkpgAcct><Id>1</Id></SfkpgAcct>
    </QtyAndAcctDtls>
    <SttlmParams>
      <SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp>
      <PrtlSttlmInd>NPAR</PrtlSttlmInd>
    </SttlmParams>
    <RcvgSttlmPties>
      <Pty1>
        <Id><PrtryId><Id>2</Id><Issr>TDWR</Issr></PrtryId></Id>
        <SfkpgAcct><Id>1</Id></SfkpgAcct>
      </Pty1>
    </RcvgSttlmPties>
    <SttlmAmt>
      <Amt Ccy="USD">497.50</Amt>
      <CdtDbtInd>CRDT</CdtDbtInd>
    </SttlmAmt>
  </SctiesSttlmTxInstr>
</Document>
