// Distances and bearings. Over the size of a fire, degrees scaled by the latitude's cosine are flat enough.

import { METRES_PER_DEGREE, wrapped } from "./unit/camera.js";
import { distance } from "./words.js";

/** @import { Position } from "./types.js" */

/** @typedef {{distance_m: number, bearing_deg: number}} Course */

const POINTS = ["N", "NE", "E", "SE", "S", "SW", "W", "NW"];

/**
 * @param {Position} from
 * @param {Position} to
 * @returns {Course}
 */
export function course(from, to) {
  const east = wrapped(to.lon - from.lon) * Math.cos(((from.lat + to.lat) * Math.PI) / 360);
  const north = to.lat - from.lat;
  const bearing_deg = Math.round((Math.atan2(east, north) * 180) / Math.PI + 360) % 360;
  return { distance_m: Math.round(Math.hypot(east, north) * METRES_PER_DEGREE), bearing_deg };
}

/** @param {Course} course */
export const roughly = ({ distance_m, bearing_deg }) =>
  `${distance(distance_m)} ${POINTS[Math.round(bearing_deg / 45) % 8]}`;

/** @param {Course} course */
export const exactly = (course) => `${roughly(course)}, at ${course.bearing_deg}° true`;
