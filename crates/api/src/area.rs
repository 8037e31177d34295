//! The area that an order is for, and who is in it.

use geojson::{GeoJson, Geometry, GeometryValue, PolygonType};
use schemars::JsonSchema;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

/// A GeoJSON polygon. A feature or a collection that has just one stands for it.
#[derive(Debug, Clone, PartialEq, Serialize, JsonSchema)]
#[serde(tag = "type", rename = "Polygon")]
#[schemars(transform = crate::reply::tagged("Polygon"))]
pub struct Area {
    /// The outline, and then any holes. Each point is a longitude and a latitude.
    pub coordinates: Vec<Vec<[f64; 2]>>,
}

/// JSON has no number that differs from itself.
impl Eq for Area {}

fn polygons_in(geometry: Geometry) -> Vec<PolygonType> {
    match geometry.value {
        GeometryValue::Polygon { coordinates } => vec![coordinates],
        GeometryValue::MultiPolygon { coordinates } => coordinates,
        GeometryValue::GeometryCollection { geometries } => geometries.into_iter().flat_map(polygons_in).collect(),
        _ => Vec::new(),
    }
}

impl Area {
    /// Every polygon of some GeoJSON, and there is one at least. Altitudes are dropped, and so are the markers, lines and empty shapes
    /// that a map has beside its polygons.
    pub fn parts_of(given: Value) -> Result<Vec<Self>, String> {
        if let Some(crs) = foreign_crs(&given) {
            return Err(format!("the area's crs is {crs}; export it in WGS 84 (EPSG:4326)"));
        }
        let geometries = match GeoJson::deserialize(given).map_err(|error| error.to_string())? {
            GeoJson::Geometry(geometry) => vec![geometry],
            GeoJson::Feature(feature) => Vec::from_iter(feature.geometry),
            GeoJson::FeatureCollection(all) => all.into_iter().filter_map(|feature| feature.geometry).collect(),
        };
        let part = |rings: PolygonType| {
            let point = |point: &geojson::Position| point.as_slice().first_chunk().copied();
            let rings: Option<_> = rings.iter().map(|ring| ring.iter().map(point).collect()).collect();
            Ok(Self { coordinates: rings.ok_or("a point of the area lacks its longitude or its latitude")? })
        };
        let polygons = geometries.into_iter().flat_map(polygons_in).filter(|rings| !rings.is_empty());
        match polygons.map(part).collect::<Result<Vec<_>, String>>()? {
            none if none.is_empty() => Err("the area has no polygon, and a point or a line encloses no one".to_owned()),
            parts => Ok(parts),
        }
    }
}

impl<'de> Deserialize<'de> for Area {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let parts = Self::parts_of(Value::deserialize(deserializer)?).map_err(D::Error::custom)?;
        let refusal = |several: Vec<_>| {
            let count = several.len();
            D::Error::custom(format!(
                "the area has {count} polygons; keep one, or let `echelon order --area` join them"
            ))
        };
        <[Self; 1]>::try_from(parts).map(|[only]| only).map_err(refusal)
    }
}

/// WGS 84, and the forms of NAD 83, which are within about 2 m of it.
const NEAR_WGS_84: [&str; 6] = ["CRS84", "4326", "4979", "CRS83", "4269", "6318"];

/// The first GeoJSON let any object name its own datum. Another one can shift an area by hundreds of metres.
pub fn foreign_crs(object: &Value) -> Option<&Value> {
    let is_near = |crs: &Value| {
        let code = crs["properties"]["name"].as_str().and_then(|name| name.rsplit([':', '/']).next());
        crs.is_null() || code.is_some_and(|code| NEAR_WGS_84.contains(&code))
    };
    let lists = ["features", "geometries"].into_iter().filter_map(|list| object[list].as_array()).flatten();
    object.get("crs").filter(|crs| !is_near(crs)).or_else(|| lists.chain(object.get("geometry")).find_map(foreign_crs))
}

/// How many of a list's names a line of text gives.
const NAMES_IN_WORDS: usize = 4;

/// Whom an order is for, in a few words for a person.
pub fn audience_in_words(target: &str, targets: &[String], has_area: bool) -> String {
    match targets.len() {
        0 if has_area => format!("an area of {target}"),
        0 => target.to_owned(),
        1..=NAMES_IN_WORDS => targets.join(", "),
        count => format!("{} and {} more", targets[..NAMES_IN_WORDS - 1].join(", "), count + 1 - NAMES_IN_WORDS),
    }
}

impl crate::Command {
    pub fn audience(&self) -> String {
        audience_in_words(&self.target, &self.target_names, self.area.is_some())
    }
}

/// Whom an order would be for, as far as its issuer knows. For an area, each device will decide by its own fix.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Preview {
    /// As the order's own reply would give it: `inside` and `maybe_inside` together.
    pub devices: u64,
    /// Those of the target that were last seen in the area or within 100 m of it. With no area, all of them.
    pub inside: Vec<String>,
    /// The others of which this node has no position from the last 60 s.
    pub maybe_inside: Vec<String>,
    /// How many of the target are in neither list.
    pub outside: u64,
    /// Those that were last seen there too, and that it would not be for, as they are not in the target.
    pub others_inside: Vec<String>,
    pub stale: bool,
    /// The units that this node has not heard from since it started. What lies behind them may be missing or old.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
    /// The units of the target that are out of reach, and may have newcomers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<crate::Partial>,
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, from_value, json, to_value};

    use super::*;

    fn feature(geometry: &Value) -> Value {
        json!({"type": "Feature", "id": 7, "properties": {"name": "Drainage"}, "geometry": geometry})
    }

    #[test]
    fn every_form_in_which_a_map_saves_one_polygon_is_that_polygon() {
        let ring = json!([[-121.5, 39.7], [-121.4, 39.7], [-121.4, 39.8], [-121.5, 39.7]]);
        let high = json!([[-121.5, 39.7, 900], [-121.4, 39.7, 0], [-121.4, 39.8, 1.5, 0], [-121.5, 39.7, 900]]);
        let plain = json!({"type": "Polygon", "coordinates": [ring]});
        let marker = json!({"type": "Point", "coordinates": [-121.5, 39.7]});
        let crs = json!({"type": "name", "properties": {"name": "urn:ogc:def:crs:OGC:1.3:CRS84"}});
        let forms = [
            json!({"type": "Polygon", "bbox": [-121.5, 39.7, -121.4, 39.8], "coordinates": [high]}),
            feature(&json!({"type": "MultiPolygon", "coordinates": [[ring]]})),
            json!({"type": "GeometryCollection", "geometries": [plain]}),
            json!({"type": "GeometryCollection", "geometries": [{"type": "Polygon", "coordinates": []}, plain]}),
            json!({"type": "FeatureCollection", "crs": crs, "features": ([&marker, &plain, &Value::Null].map(feature))}),
        ];
        for form in forms {
            assert_eq!(to_value(from_value::<Area>(form).unwrap()).unwrap(), plain);
        }
        let refusal = |form| from_value::<Area>(form).unwrap_err().to_string();
        assert!(refusal(json!({"type": "LineString", "coordinates": ring})).contains("no polygon"));
        assert!(refusal(json!({"type": "MultiPolygon", "coordinates": [[ring], [ring]]})).contains("2 polygons"));
    }
}
