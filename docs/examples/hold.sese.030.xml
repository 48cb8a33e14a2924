<?xml version="1.0" encoding="UTF-8"?>
<!-- Member 1 puts its sale on hold. The same with Ind false releases it. -->
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.030.001.10">
  <SctiesSttlmCondsModReq>
    <SfkpgAcct><Id>1</Id></SfkpgAcct>
    <ReqDtls>
      <Ref><AcctOwnrTxId>SALE-1</AcctOwnrTxId></Ref>
      <HldInd><Ind>true</Ind></HldInd>
    </ReqDtls>
  </SctiesSttlmCondsModReq>
</Document>
