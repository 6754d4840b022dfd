// Runs in the browser, on the page's own verifier and docs/vectors. Returns what went wrong.
async (vectors) => {
  const { Forgery } = await import("/app/proof/borsh.js");
  const { CommitteeChain, Committee } = await import("/app/proof/committee.js");
  const { demandAllowed } = await import("/app/proof/cover.js");
  const { verifyEvidence } = await import("/app/proof/evidence.js");
  const { verifyPublication, verifyTotal } = await import("/app/proof/totals.js");
  const { parse } = await import("/app/data/source.js");

  const wrong = [];
  const check = (name, holds) => holds || wrong.push(name);
  const refuses = (genuine, verify, forgeries) => {
    verify(genuine);
    for (const forge of forgeries) {
      const copy = structuredClone(genuine);
      forge(copy);
      try {
        verify(copy);
        wrong.push(`accepted ${forge}`);
      } catch (error) {
        check(`${error} on ${forge}`, error instanceof Forgery);
      }
    }
  };
  const flip = (hex, at = 0) => hex.slice(0, at) + (hex[at] === "0" ? "1" : "0") + hex.slice(at + 1);
  const committeeChain = () => new CommitteeChain(new Committee(vectors.committee.file));
  const { publication, total } = vectors.publication;

  check("fingerprint", committeeChain().trusted.fingerprint === vectors.committee.fingerprint);
  check("system total", verifyPublication(committeeChain(), publication).system.wh === publication.statements.at(-1).outcome.wh);
  check("big numbers", parse('{"wh":-9007199254740993}').wh === -9007199254740993n);

  refuses(vectors.committee.file, (file) => new Committee(file), [
    (file) => (file.terms.members[0].workers[0].url = "http://elsewhere"),
    (file) => file.signatures.pop(),
    (file) => file.signatures.reverse(),
  ]);

  // One committee chain for all, so that what it remembers of the genuine totals is tested too.
  const shared = committeeChain();
  refuses(publication, (forged) => verifyPublication(shared, forged), [
    (p) => (p.statements[0].outcome.wh += 1),
    (p) => (p.statements[0].outcome.wh += 0.5),
    (p) => (p.statements[0].outcome.wh = String(p.statements[0].outcome.wh)),
    (p) => (p.statements[0].outcome.wh = BigInt(p.statements[0].outcome.wh) + 2n ** 64n),
    (p) => (p.statements[0].outcome.reason = "low_coverage"),
    (p) => (p.statements[1].outcome.wh = 7),
    (p) => (p.statements[1].outcome.reason = "low_coverage"),
    (p) => (p.statements[0].district = "Elsewhere"),
    (p) => (p.statements[0].counted += 1),
    (p) => p.statements.shift(),
    (p) => p.statements.reverse(),
    (p) => (p.signed.summary.interval += 1),
    (p) => (p.signed.summary.committee = flip(p.signed.summary.committee)),
    (p) => p.signed.signatures.pop(),
    (p) => (p.signed.signatures[1] = p.signed.signatures[0]),
    (p) => (p.signed.signatures[4].signature = flip(p.signed.signatures[4].signature, 70)),
    (p) => p.signed.signatures.push({ ...p.signed.signatures[0], operator: 8 }),
    (p) => delete p.signed,
  ]);

  refuses(total, (forged) => verifyTotal(shared, "Harbour", forged), [
    (t) => (t.statement.outcome.wh -= 1),
    (t) => (t.position = 1),
    (t) => t.path.pop(),
    (t) => t.path.push(t.path[0]),
    (t) => (t.path[0] = flip(t.path[0])),
  ]);
  refuses({ district: "Harbour" }, ({ district }) => verifyTotal(shared, district, total), [(as) => (as.district = null)]);

  // Even a quorum's signatures do not make these right, so the rule is tried without any.
  for (const { districts, system } of vectors.cover.cases) {
    const totals = { districts: districts.map((d, name) => ({ ...d, district: `${name}` })), system: { ...system, district: null } };
    const toggle = (total) => (total.refusal = total.refusal === null ? "low_coverage" : null);
    refuses(totals, (t) => demandAllowed(vectors.cover, t.districts, t.system), [
      (t) => toggle(t.system),
      ...districts.map((_, d) => (t) => toggle(t.districts[d])),
      ...districts.map((_, d) => (t) => (t.system.counted += (t.districts[d].in_system_total ? -1 : 1) * (t.districts[d].counted || 1))),
    ]);
  }

  const dark = { district: "A", counted: 1400, enrolled: 1400, refusal: "disowned" };
  const system = { district: null, counted: 0, enrolled: 1400, refusal: "low_coverage" };
  refuses({ dark, system }, (t) => demandAllowed(vectors.cover, [t.dark], t.system), [(t) => (t.system.refusal = "disowned")]);

  const { handover, holds_from } = vectors.amendments;
  refuses(handover, (forged) => committeeChain().extend(forged), [
    (h) => (h.committee.signatures[0] = flip(h.committee.signatures[0], 70)),
    (h) => (h.place.sequence += 1),
    (h) => h.adoption.signatures.pop(),
    (h) => (h.committee = vectors.committee.file),
  ]);
  const extended = committeeChain();
  extended.extend(handover);
  check("handover", extended.at(holds_from - 1).terms.epoch === 0 && extended.at(holds_from).terms.epoch === 1);

  const misnumbered = committeeChain();
  misnumbered.trusted.terms = { ...misnumbered.trusted.terms, epoch: 1 };
  refuses({}, ({ wrongEpoch }) => verifyPublication(wrongEpoch ? misnumbered : shared, publication), [
    (as) => (as.wrongEpoch = true),
  ]);

  for (const { kind, interval, accused, proof } of vectors.evidence.proven) {
    const offence = verifyEvidence(shared, proof);
    check(kind, offence.kind === kind && offence.interval === interval && `operator ${offence.operator}` === accused);
    refuses({ proof }, (e) => verifyEvidence(shared, e.proof), [
      (e) => (e.proof = flip(e.proof, e.proof.length - 10)),
      (e) => (e.proof = flip(e.proof, 10)),
      (e) => (e.proof += "00"),
    ]);
  }
  for (const { proof } of vectors.evidence.unproven) {
    refuses(vectors.evidence.proven[0], (e) => verifyEvidence(shared, e.proof), [(e) => (e.proof = proof)]);
  }
  return wrong;
}
