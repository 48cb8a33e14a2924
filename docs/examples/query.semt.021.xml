<?xml version="1.0" encoding="UTF-8"?>
<!-- A request for account 1's holdings. For its postings, ask for semt.017.001.14. -->
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:semt.021.001.08">
  <SctiesStmtQry>
    <StmtReqd><Nb><LngNb>semt.002.001.12</LngNb></Nb></StmtReqd>
    <SfkpgAcct><Id>1</Id></SfkpgAcct>
  </SctiesStmtQry>
</Document>
