<?xml version="1.0" encoding="UTF-8"?>
<!-- Member 2's side of the same trade, with as little as will do: variant 002, no header, and member 1 by its number. -->
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.002.11">
  <SctiesSttlmTxInstr>
    <TxId>PURCHASE-1</TxId>
    <SttlmTpAndAddtlParams>
      <SctiesMvmntTp>RECE</SctiesMvmntTp>
      <Pmt>APMT</Pmt>
    </SttlmTpAndAddtlParams>
    <TradDtls>
      <TradDt><Dt><Dt>2026-12-30</Dt></Dt></TradDt>
      <SttlmDt><Dt><Dt>2026-12-31</Dt></Dt></SttlmDt>
    </TradDtls>
    <FinInstrmId><ISIN>XS0000000017</ISIN></FinInstrmId>
    <QtyAndAcctDtls>
      <SttlmQty><Qty><FaceAmt>500</FaceAmt></Qty></SttlmQty>
      <SfkpgAcct><Id>1</Id></SfkpgAcct>
    </QtyAndAcctDtls>
    <SttlmParams>
      <SctiesTxTp><Cd>TRAD</Cd></SctiesTxTp>
    </SttlmParams>
    <DlvrgSttlmPties>
      <Pty1>
        <Id><PrtryId><Id>1</Id><Issr>TDWR</Issr></PrtryId></Id>
        <SfkpgAcct><Id>1</Id></SfkpgAcct>
      </Pty1>
    </DlvrgSttlmPties>
    <SttlmAmt>
      <Amt Ccy="USD">501.25</Amt>
      <CdtDbtInd>DBIT</CdtDbtInd>
    </SttlmAmt>
  </SctiesSttlmTxInstr>
</Document>
