<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:semt.013.001.07">
  <IntraPosMvmntInstr>
    <TxId>PLEDGE-1</TxId>
    <AcctOwnr><AnyBIC>M001ZZ22XXX</AnyBIC></AcctOwnr>
    <SfkpgAcct><Id>1</Id></SfkpgAcct>
    <FinInstrmId><ISIN>XS0000000017</ISIN></FinInstrmId>
    <IntraPosDtls>
      <SttlmQty><FaceAmt>300</FaceAmt></SttlmQty>
      <SctiesSubBalId><Id>M002ZZ22XXX</Id></SctiesSubBalId>
      <SttlmDt><Dt>2026-12-31</Dt></SttlmDt>
      <BalFr><Tp><Cd>AWAS</Cd></Tp></BalFr>
      <BalTo><Tp><Cd>PLED</Cd></Tp></BalTo>
    </IntraPosDtls>
  </IntraPosMvmntInstr>
</Document>
