// Gets the attention of someone who is not looking at the screen.

import { button, redraw } from "./dom.js";

/**
 * Each sound is a list of notes, with a pitch in Hz and a length in seconds. A pitch of 0 is a rest.
 * @typedef {[pitch: number, seconds: number][]} Tune
 * @satisfies {Record<string, Tune>}
 */
// biome-ignore format: a tune reads best on one line
const TUNES = {
  news: [[880, 0.18], [0, 0.12], [880, 0.18], [0, 0.12], [880, 0.18]],
  evacuation: [[1400, 0.35], [950, 0.35], [1400, 0.35], [950, 0.35], [1400, 0.35], [950, 0.35], [0, 0.9]],
  lost: [[660, 0.25], [520, 0.25], [390, 0.5], [0, 9]],
};
const SAMPLE_RATE = 16_000;
const LOUDNESS = 0.8;

const audio = new AudioContext();
// Otherwise an iPhone's silent switch mutes the page.
Object.assign(Reflect.get(navigator, "audioSession") ?? {}, { type: "playback" });
audio.onstatechange = redraw;

// Browsers allow sound only once the page has been touched, and a phone call can take it away again.
for (const touch of ["click", "keydown"]) addEventListener(touch, () => audio.resume(), { capture: true });
document.addEventListener("visibilitychange", () => audio.resume());

const isOn = () => audio.state === "running";

/** Any tap turns the sound on, so the button needs no action. */
export const soundSwitch = () =>
  !isOn() && button("sound-off", "⚠ Sound is off. Tap to turn it on", () => {}, { key: "sound" });

/**
 * @param {Tune} tune
 * @param {boolean} loop
 */
function play(tune, loop) {
  const note = (/** @type {Tune[number]} */ [pitch, seconds]) =>
    Array.from({ length: seconds * SAMPLE_RATE }, (_, at) => Math.sin((2 * Math.PI * pitch * at) / SAMPLE_RATE));
  const samples = Float32Array.from(tune.flatMap(note), (sample) => LOUDNESS * sample);
  const buffer = new AudioBuffer({ length: samples.length, sampleRate: SAMPLE_RATE });
  buffer.copyToChannel(samples, 0);
  const source = new AudioBufferSourceNode(audio, { buffer, loop });
  source.connect(audio.destination);
  source.start();
  return source;
}

const vibrate = () => isOn() && navigator.vibrate?.([300, 150, 300, 150, 300]);

/** A sound that repeats. The browser's audio loops it, as a hidden tab's timers are slowed. It waits while the sound is off. */
export class Siren {
  #tune;
  /** @type {(() => void) | undefined} */
  #stop;

  /** @param {"evacuation" | "lost"} name */
  constructor(name) {
    /** @type {Tune} */
    this.#tune = TUNES[name];
  }

  /** @param {boolean} isWanted */
  sound(isWanted) {
    if (!isWanted) {
      this.#stop?.();
      this.#stop = undefined;
    } else if (!this.#stop) {
      const source = play(this.#tune, true);
      const shaking = setInterval(vibrate, 1000 * (source.buffer?.duration ?? 1));
      vibrate();
      this.#stop = () => {
        source.stop();
        clearInterval(shaking);
      };
    }
  }
}

/** Sounds once for whatever is new. */
export class Alarm {
  /** @type {Set<string> | undefined} */
  #known;

  /**
   * Sounds if any of these is new, and says whether one was.
   * @param {string[]} ids
   * @param {string[]} [fresh] If only these can be new.
   */
  check(ids, fresh) {
    const known = this.#known;
    const isNews = known !== undefined && ids.some((id) => !known.has(id) && fresh?.includes(id) !== false);
    if (isNews && isOn()) play(TUNES.news, false);
    if (isNews) vibrate();
    this.#known = new Set(ids);
    return isNews;
  }
}
