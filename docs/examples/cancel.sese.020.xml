<?xml version="1.0" encoding="UTF-8"?>
<!-- Member 1 asks to cancel its sale. -->
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.020.002.07">
  <SctiesTxCxlReq>
    <AcctOwnrTxId>
      <SctiesSttlmTxId>
        <TxId>SALE-1</TxId>
        <SctiesMvmntTp>DELI</SctiesMvmntTp>
        <Pmt>APMT</Pmt>
      </SctiesSttlmTxId>
    </AcctOwnrTxId>
    <SfkpgAcct><Id>1</Id></SfkpgAcct>
  </SctiesTxCxlReq>
</Document>
