<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:sese.030.001.10">
  <SctiesSttlmCondsModReq>
    <SfkpgAcct>
      <Id>CUST-0001-OMNI</Id>
    </SfkpgAcct>
    <ReqDtls>
      <Ref>
        <AcctOwnrTxId>CU27010400012</AcctOwnrTxId>
      </Ref>
      <HldInd>
        <Ind>true</Ind>
      </HldInd>
    </ReqDtls>
  </SctiesSttlmCondsModReq>
</Document>
