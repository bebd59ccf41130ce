# placement-15, placement-21: tags and labels escaped the checks

- **Found by:** A model tester.
- **How it showed:** They enlarged a shortfall, or made hard rules contradict each other.
- **Cause:** Only the rules' definitions were compared.
- **Fix:** Their members, the hosts' racks and each VM's eligible hosts are compared too. Added tags, labels and racks get the
  check for contradictions.
- **Cost:** Such requests wait for a check on the leader.
- **Test:** `TagsAndLabelsMayNotEnlargeAShortfall`, `TagMayNotMakeRulesContradict`.
