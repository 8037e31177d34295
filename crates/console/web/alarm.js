// Gets the attention of someone who is not looking at the screen.

/** @type {AudioContext | undefined} Browsers allow sound only once the page has been touched. */
let audio;
for (const touch of ["click", "keydown"]) {
  addEventListener(touch, () => {
    audio ??= new AudioContext();
  });
}

function sound() {
  if (!audio) return;
  navigator.vibrate?.([300, 150, 300, 150, 300]);
  for (const beat of [0, 1, 2]) {
    const tone = new OscillatorNode(audio, { frequency: 880 });
    tone.connect(new GainNode(audio, { gain: 0.3 })).connect(audio.destination);
    tone.start(audio.currentTime + beat * 0.3);
    tone.stop(audio.currentTime + beat * 0.3 + 0.18);
  }
}

export class Alarm {
  /** @type {Set<string> | undefined} */
  #known;

  /**
   * Sounds if any of these is new, and says whether it did.
   * @param {string[]} ids
   */
  check(ids) {
    const known = this.#known;
    const isNews = known !== undefined && ids.some((id) => !known.has(id));
    if (isNews) sound();
    this.#known = new Set(ids);
    return isNews;
  }
}
