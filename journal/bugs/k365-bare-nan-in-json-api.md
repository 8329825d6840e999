# K365: the HTTP API refused Python's bare `NaN`

**Found by** an independent test of the clients and connectors. `json.dumps` of a row with a missing value got 400, although the
docs say that NaN in a nullable scalar is null, and files accept it.

**Cause.** The root's parser took only standard JSON.

**Fix.** It accepts `NaN` and `Infinity` as numbers. The existing checks refuse them wherever they do not mean null.

**Test.** `ApiCodecTest.bareNaNInJsonIsNull` and `badJsonRequestNamesItsCause`.

**Cost.** None.
